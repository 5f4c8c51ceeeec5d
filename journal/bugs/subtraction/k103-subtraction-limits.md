# K103: `builtin-1` gives some false alerts and biased fluxes

**Found by.** A review.

**Symptom.** Of 400 rotated synthetic frames with 3 to 70 stars (`process_rotated_field`, seeds 0 to 399), 12 had a false alert.
None was refused, and every transient was found. Among galaxies, fluxes are 19 to 66% too high (`../../decisions/galaxy-profiles.md`). Of 24
crowded frames with rings of radius 26 to 30 pixels, 5 failed as another field.

**Causes and fixes.**

| Symptom | Cause | Outcome |
| --- | --- | --- |
| A bright star's residual (seed 355) | A binned match of four stars replaced the exact match of two, and binning biases widths and fluxes. | Fixed: the binned match must be twice as wide, or the only one. |
| Fluxes among galaxies | The galaxies give the point-source profile. | Fixed for each alert that is narrower than the profile by 4.5 of its errors, which gets the flux of its own width. At 8,000 counts, 60 such fluxes were 0.98 to 1.03 of the truth. |
| Wide rings | Three hot pixels confirmed an offset of zero. In a new sample, 18 of 24 frames had 106 to 382 false alerts, and 20 of 24 other fields were accepted. | Fixed: such a match is refused if binned images, which lack hot pixels, contradict it. No other field is accepted. |

**Cost.** All 24 frames with rings of radius 26 to 30 are now refused, as are 4 of 8 at radius 22. No result of 32 at radii 4 to 18 changed.

**Open.** Of 1,200 rotated frames, 29 have a false alert, none is refused, and every transient is found.

- In 21, fewer than two stars can be measured. A change of transparency then gives the same pixels as a change of the star, so no fix exists.
  The batch says so.
- The other 8 have no warning. In the two that were examined (seeds 26 and 182), the alert is a star's photon noise, and disappears if the star
  is rendered without it. The threshold has only the sky's noise. The star's takes the gain, which these files do not state, and which the
  sky's level gives only if no bias or background has been added or removed.
- A faint alert among galaxies keeps its bias, because its width is too uncertain. At 1,000 counts, the median is 16% among galaxies of 1.2 times a
  star's width, and 26% at 1.33 times.
- Rings of over about 20 pixels are refused.

**Failed attempts.** Taking the change of seeing from precise stars only lost the real source of the DECam pair. Accepting a binned match of two stars
registered 4 of the 24 frames, and missed the transient in a fifth. Adding a star's photon noise, with the gain from the sky's level and noise, removed all 4
false alerts without a warning in 600 frames. But with most of the background subtracted, it silently lost 7 of 8 stars that had changed by 12%.

**Test.** `tests/pipeline/test_known_limits.py`, in which the open parts are expected to fail.

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Photon noise and the fluxes among galaxies are fixed. An
alert on a lone star has the flag `scale_unmeasured`, and wide rings are refused by name. Of 1,200 rotated frames, 3 have an unflagged false alert.

The fluxes of defocused stars were corrected later (`k465-blends-and-asymmetric-profiles.md`).
