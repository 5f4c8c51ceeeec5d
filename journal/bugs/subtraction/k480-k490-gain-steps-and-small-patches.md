# K480, K490: Gain steps of small amplifiers, and small padded patches

The triggers are in `k460-scatter-of-the-flux-scale.md` and `k460-finds-after-the-variance-model.md`. Frames are synthetic, of 384 x 384 pixels.

## K480

The test multiplied only the stars of an eighth of the frame. A real gain multiplies the sky too, and that was worse: the median filter of the background cut the
amplifier's corner, which gave false alerts on blank sky as well. A header's zero point also discarded the local error of the flux scale.

1. **A small change needs evidence.** The old rule flagged a step that neighbors shared, so a lone star was never flagged. An amplifier is a rectangle, and includes a
   quadrant around each of its positions. A change under 25% now has `scale_unmeasured` unless the nearest precise source of all four quadrants is constant.
2. **The sky measures the gain.** The range of the difference's background over 3 x 3 cells, without the gradient, is a step. Over the sky's level it is an error of the
   flux scale, and a peak that it could explain has `noise_uncertain`.
3. `typical_flux_scale_error` lets the calibration add the local part of that error to a stated zero point.

150 frames of 60 stars, 130 of them with 6 changes. Pulls are the rms of unflagged alerts inside the amplifier, for variable stars and for new sources.

| Frame | Unflagged false alerts: before, after | Pulls before | After |
| --- | --- | --- | --- |
| No step | 0, 0 | 1.0, 1.5 | 1.05, 1.5 |
| +10%, stars and sky | 142, 0 | 8.0, 9.2 | 1.4, 1.6 |
| -10%, stars and sky | 135, 0 | 8.9, 8.3 | 1.5, not rerun after rule 3 |
| +3%, stars and sky | 0, 0 | 2.8, 4.0 | 1.3, 1.85 |
| +10%, stars only | 57, 1 | 7.6, 8.9 | 6.9, 7.4 |

Pulls before are of `psfFlux`, and those after of `calibratedFlux`; the frames have one zero point.

**Cost.** Without a step, 3% of these changes gain a flag. On 300 fields of each kind of `subtraction_rates.py` (seeds from 820,000), the flagged share rises by 1 to 7 points,
for example from 6.7 to 14.0% in sparse fields. Changes found are equal, purity and completeness are within 0.15 points, and pulls within 0.07 at every brightness.
Seeds 100,000 to 100,999 meet every target; `docs/benchmarks.md` has them.

**What no rule can fix.** If the step leaves no trace in the sky, and no two precise stars share it, the errors stay too small (last row). Take an amplifier without another bright star.
A new source of 100,000 electrons behind a gain of 1.1 and one of 110,000 behind a gain of 1 have the same expected pixels, so they get the same alert. An error of 10% on
every alert would cover the first and miss the target for pulls on all ordinary frames. If the sky was subtracted for each amplifier, its noise still shows the gain; that is not used.
The false alert that remains is a star on the boundary. An amplifier in the middle of an edge includes only the near part of a quadrant, so there rule 1 is likely, not certain.

## K490

The one window of 11 x 11 pixels around an alert failed when the alert was near the patch's edge, or when the rows had different steps. A lossless file was
affected too (K611): a constant patch under 16 pixels wide is not masked, and the star behind it gave an unflagged alert of 150 sigma.

Nine discs around each alert now grow pixel by pixel. A disc is padding if Gaussian sky would span as little with a chance under 1e-6, and its values are uniform, constant or far quieter.
Unflagged false alerts in 6 frames, with a patch over each of the five brightest stars:

| Radius | Lossless | q = 4 | q = 1 | q = 0.5 | q = 0.25 |
| --- | --- | --- | --- | --- | --- |
| 6 | 29, 0 | 7, 0 | 27, 0 | 29, 1 | 29, 1 |
| 9 | 0, 0 | 1, 0 | 1, 0 | 3, 0 | 3, 0 |
| 13 | 0, 0 | 0, 0 | 1, 0 | 14, 0 | 12, 0 |

On true sky, 0.1% of positions get the flag, 0.3% after `funpack`, 1.1% at q = 0.25, and 4% if half of the frame is quieter. A test costs 1 to 5 microseconds for each alert and image.
At q = 0.25 the padding has 75% of the sky's deviation, so a patch of 100 pixels or fewer is at the statistical limit: finding more flags more sky.

**Failed attempts.** With the image's noise alone, 19% of a quieter half and over half of a knotty nebula were flagged. The noise of the surrounding 48 x 48 pixels left 11 to 43% of the nebula,
because its knots raise any local estimate. Now the noise is lowered until at most 3.5% of 576 probes pass. Twenty-five discs cost 12 microseconds and found no more.

## The remnants

Both were described as limits, and measurement showed that most of their cases did hold the information.

**K480.** In 300 sky-subtracted frames with a gain step of 10%, two new sources of 100,000 electrons lay in the amplifier. The rule looked only at the nearest star of each quadrant, so it missed two stars
in one quadrant. A step is now a box whose sources share a residual, by their summed log-likelihood ratio, and it reaches every position to which the box extends without a constant star.
The table counts magnitudes that are wrong by over 4 sigma. Without the step there are none, before or after.

| The step in the amplifier's second brightest star, in sigma | Under 2 | 2 to 3 | 3 to 4 | 4 to 6 | 6 to 10 | Over 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Alerts | 51 | 38 | 52 | 88 | 132 | 237 |
| Wrong before | 51 | 38 | 52 | 58 | 53 | 62 |
| Wrong after | 49 | 38 | 29 | 24 | 12 | 3 |

In the first columns only one star shows the step, and the frame is that of a variable star. The noise of the sky does not decide: 400 electrons behind a gain of 1.1 have the variance of a gain of 1
with a read noise of 10.7 electrons instead of 5, and a flat field changes the noise without changing any flux.

The 15 misses in the last two columns were not examined one by one. Another search, of 200 seeds, found 6 such alerts in 4 frames. In one frame, neither star is among the other's eight nearest sources. In one, the other
new source is 5 pixels from a bright star, has a residual of 0 there, and so counts as a constant source inside the box. In one, the second star is 7 pixels from a new source and is not measured. The fourth is unexplained.
The first three are expected failures in `test_errors_cover_a_gain_step_that_two_bright_stars_show`.

**K490.** A bright star's wings surround the patch, whatever the dither. An alert is now also flagged if, in the image with less flux, a ring around it exceeds both its inside and its outside in 7 of 8 octants.
The first version tested both images, and flagged real defocused transients. Unflagged false alerts, before and after:

| Frames | Radius 6, q = 0.5 | 6, 0.25 | 4, 0.5 | 4, 0.25 |
| --- | --- | --- | --- | --- |
| 52 stars of 500,000 electrons, patches up to a pixel off center | 1, 0 | 23, 2 | 17, 0 | 52, 0 |
| 100,000 | 0, 0 | 10, 10 | 17, 1 | 51, 5 |
| 30,000 | 0, 0 | 1, 1 | 10, 3 | 52, 36 |
| 3,000 | 0, 0 | 1, 1 | 4, 4 | 34, 34 |

A faint star has no visible wings, so only the dither remains. At q = 0.25, true sky stays within the padding's range in all 50 pixels of a radius of 4 with a chance of about 1e-5, if the center and the range are known.
They are not, and the present threshold already flags 1.1% of that sky. This is a choice between two error rates, and no proof that a better test is impossible. Each remnant has an expected failure in `test_open_finds.py`.

**Cost.** Seeds 100,000 to 100,999 of `subtraction_rates.py` still meet every target, and at most 0.3 points more alerts are flagged. The least CPU time of a job of 384 x 384 pixels with about 50 changes, in three alternating
runs on a shared machine, went from 10.8 to 11.0 ms; with a gain step from 11.6 to 11.9; with two faded stars from 12.0 to 11.8; and with five, whose scan is now compiled, from 23.2 to 13.2.
The step rule is quadratic: 5,000 precise peaks that all differ by about 10% take 0.3 to 0.5 s.

## K468

Unchanged. `k465-blends-and-asymmetric-profiles.md` shows that one number cannot be deeper and keep its 95%; a fix needs a new stored field.

## K490: faint stars

A negative alert whose 21 central pixels are as flat as dither now has `lossy_pixels` if the sky's kurtosis shows coarse dither. A star of 3,000 electrons behind a radius of 4, unflagged false alerts in 26 frames:

| q | 4 | 1 | 0.5 | 0.35 | 0.25 |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 1 | 1 | 7 | 20 |
| After | 1 | 1 | 1 | 7 | 0 |

With all pixels, the wings of stars hid the kurtosis (2.8 to 3.2 at q = 0.25), so only the darker half of the runs of 8 pixels counts. At q = 0.35 the test finds 1 frame of 26.
The same rule in the reference would flag nearly every new source, so a patch there remains (`test_faint_stars_behind_dithered_patches_give_no_unflagged_alert`).
