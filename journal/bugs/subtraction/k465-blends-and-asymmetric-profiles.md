# K465, K467, K103: Fluxes of blends and of unusual profiles; K485: halos; K468 is open

All figures come from synthetic frames. A pull is (measured - true) / error, over unflagged alerts. Times are from a shared machine.

## K465: A change beside another change

**Cause.** A bright source gets its own width, from the curvature of five pixels. A neighbor's wing raises both the height and that width. The gradual
rule of `../../decisions/variance-model.md` then trusts the width more the further it departs. A neighbor of the opposite sign, which the report did not cover, was worse.

**Fix.** `blends.py` subtracts a Moffat model of every other change from the five pixels, in two rounds. Its exponent follows from the measured wing factor, and 30% of
the correction adds to the error. A change with a neighbor no longer contributes to the profile. Sorting by bands finds the neighbors, because a detector may have a million peaks.

| 600 pairs, flux ratios 1 to 12 | Before: flux ratio, mean pull | After |
| --- | --- | --- |
| The fainter of two, 1.5 to 2 FWHM apart | 1.19, 7.3 | 0.99, -0.3 |
| The same, 2 to 2.5 FWHM | 1.07, 2.8 | 1.00, -0.1 |
| Opposite signs, 1 to 1.5 FWHM | 0.66, -14.0 | 0.92, -2.6 |
| Opposite signs, 1.5 to 2 FWHM | 0.90, -6.0 | 0.98, -0.7 |

**Unresolved pairs.** Two changes of one sign under about 2 FWHM apart form one peak, whose flux lies between the brighter's and their sum. A peak that is 3.5 sigma wider than the
profile now has `psf_uncertain`. On the tester's pairs (5 to 9 pixels), this took the pulls from 0.7 ± 2.2 to -0.1 ± 1.1; they were 3.3 ± 2.5, and 3.1 ± 5.4 with 0.6.0.
A companion too faint for that flag still adds a median of 5 to 8%. The flag also marks about 3% more of the alerts under varying seeing, whose fluxes are right.
Flagging narrow peaks too was dropped: it marked hundreds of hot pixels that `reliability` already rejects.

## K467: A tracking jump

**Cause.** The wing factor sums ring medians, to ignore neighboring stars, and so it ignored the second image too.

**Fix.** A neighbor has another position beside each star, and a second image the same. So the median *over the five most precise sources* of each ring sample is added
(`_measure_asymmetry`), with an error of 40%. The flux scale gets the same term; otherwise calibrated fluxes, in which the two biases cancelled, would have become wrong.

| 30 frames each | Before: flux ratio, pull | After |
| --- | --- | --- |
| The tester's jump | 0.935, -2.9 ± 2.9 | 0.999, -0.1 ± 1.2, a third flagged |
| Coma with 20% of the light | 0.956, -1.8 ± 1.6 | 1.006, 0.2 ± 0.8 |
| Stars with an axis ratio of 2, at any angle | 0.984, -0.8 ± 1.3 | 1.006, 0.1 ± 0.8 |

**What failed.**
- The correction alone left jumps of 7 to 14 pixels 25 to 45% low in many frames, because the second image becomes a peak of its own or lies in the background rings. A shared second
  peak of over 7% therefore sets `psf_uncertain`. Its first, signed form missed frames in which some of the five sources were second images, whose excess points the other way.
- In a cluster of rings, neighbors gave a shared term of up to 0.15. The term now shrinks with the scatter between the sources.

## K103: Defocused rings

The remaining test asked only for registration. A scan of radii 4 to 30, shifted and aligned, found two wrong values that no test stated:

- From radius 8, unflagged fluxes were 3 to 20% high, at up to 11 sigma. A flat top has a wing factor of 0.8, and the code had a lower limit of 0.9. The limit is 0.7,
  and on fresh seeds the fluxes are 0.97 to 1.05 of the truth, within 2 sigma.
- Aligned frames with radii over 20 are often matched by their hot pixels. All their alerts are flagged, but the stated limit was that of a one-pixel source, and one transient
  of 130 times that limit was missed. Such a detector now states no limit.

Shifted frames of radius 26 or more are refused by name. No frame had an unflagged false alert with a reliability over 0.5.

## K468: The limit beside a cluster (open)

In 20 frames with the cluster, the stated limit has a median of 19.3 (18.6 to 20.2); blank sky has 20.6. Of 2,160 sources at uniform positions, the share found is:

| Limit, in magnitudes deeper than stated | 0 | 0.5 | 1.0 | 1.5 |
| --- | --- | --- | --- | --- |
| Found, 0.75 magnitudes above that limit | 97.4% | 95.5% | 91.3% | 74.3% |

So a single number that keeps the promise of 95% can gain at most 0.5 magnitudes, and nebulae, at 95.1%, leave no room for a lower quantile. The value is conservative, not
wrong, and was left alone. The depth of a typical position needs a second field in the footprint, or a coarse map of limits.

## K485: Light beyond the rings

The rings end at 6.25 sigma of the filtered image, about 4 FWHM. If 15% of the science image's light is in a halo with a sigma of 8 pixels, `psfFlux` is 8% low without a flag
(pulls -3.0 ± 2.3; 0.6.0 is 9% low). After a jump of 10 to 14 pixels, 3 of 60 frames likewise keep unflagged fluxes that are about 25% low.

Two more rings, at 8.5 and 12 sigma, now measure the light that the inner background had absorbed. The second lowest value of five sources corrects the flux and the flux scale alike,
so the magnitude stays right with either image's zero point. The cells are the flux ratio and the mean pull of 25 frames.

| Halo: share, sigma in pixels | None | 7%, 8 | 15%, 5 | 15%, 8 | 15%, 12 | 30%, 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.011, 1.4 | 0.969, -3.8 | 0.985, -1.2 | 0.917, -8.7 | 0.883, -14.7 | 0.829, -13.5 |
| After | 1.011, 1.4 | 0.999, -0.2 | 0.992, -0.7 | 1.010, 0.2 | 0.962, -1.3 | All flagged |

The missed jumps had another cause than we guessed, which was the gaps between the rings' samples. A distant second image is itself a change in the difference, where it has no
second image, and such changes outvoted the stars. The stars now vote alone as well: 25 of 25 frames with a jump of 12 pixels are flagged, against 21.

On 200 other seeds of each kind, purity and completeness move by at most 0.1 points. In nebulae, flagged alerts rise from 34 to 42%, and the pulls of bright changes from 0.93 to 1.03; elsewhere
the flags rise by under one point. Discounting the halo by its scatter among the sources did not help in nebulae, and made the widest halo worse (pulls of -2.0 ± 2.4). Light beyond
12 sigma, about 8 FWHM, counts as sky.

## Checks and cost

`subtraction_rates.py --fields 300 --first-seed 810000`, run once after tuning: no pull's deviation moved by over 0.03, and completeness is unchanged in all eight kinds. Purity of
unflagged alerts is unchanged or higher, except under varying seeing (98.58 to 98.53%), where more real alerts are flagged.

The photometry takes about 0.1 ms more a detector, of about 5 ms for 256 x 256 pixels. Compiling `_read_pixels` gained nothing measurable and was dropped.
