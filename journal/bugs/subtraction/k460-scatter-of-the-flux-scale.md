# K460, K466: The local scatter of the flux scale

The triggers are in `k460-finds-after-the-variance-model.md`. The figures are from a shared machine.

## Causes

- **K460.** Three filters in a row kept the scatter from the variance model. The match keeps the stars within 10% of the mode, `StarGrid` drops those
  with a rare residual, and `_fit_coefficients` ignores samples beyond 5.2 sigma. The transparency polynomial also passes through up to 10 of its stars.
- **K466.** The guess that the refinement fits the variable star was wrong: it was not a constant star in any outlier. There were two causes.
  1. A Gaussian kernel leaves a residual of fourth order on a Moffat star. It barely changes the height, but a free width turns it into 2 to 7% of the
     *star's* flux, where the model stated 0.6%.
  2. `StarGrid` took a seeing residual, which has a high core and a shallow ring, for a change. Seed 700748 kept 3 of its 7 stars, all in the same seeing.

## Design

`scatter.py` reads the relative residual in height and in flux at every measured star, before any selection.

- The **scatter** at a position is the third largest residual of its 8 nearest precise stars, and at least the robust deviation of all of them.
  That of the heights enters the threshold and `flux_scale_error`. That of the fluxes enters only the flux error, so K466's fix hides no change.
- The transparency polynomial states its error, from a 4-fold cross-validation.
- A **step** is a residual below 25% that the nearest neighbor, or two of 8, share. Peaks count as neighbors, so one amplifier of 16 is found although
  the match has only 40 stars. Peaks are a biased sample, so a step gives the flag `scale_unmeasured` and a larger error, and removes no alert.

## Steps

Unflagged false alerts in 100 frames of 384 x 384 pixels, with 30 to 200 stars and 6 real changes each. Cloud has its rms and its scale in pixels.
The last column is the rms pull in K466's test, over 100 to 200 frames.

| Change | Cloud 12%, 50 | Cloud 25%, 40 | 10% step, half | 10% step, eighth | K466 |
| --- | --- | --- | --- | --- | --- |
| Before | 435 | 1,800 | 550 | 450 | 2.15 |
| Third largest of 8 | 7 | 20 | 25 | 125 | 1.36 |
| Only precise stars; the flag for steps | 11 | 26 | 2 | 19 | 1.29 |
| Cross-validation; the flux relative to the star's own sharpness | 6 | 8 | 2 | 21 | 1.0 |
| Noisier stars count among the best 8; more noise is subtracted from fluxes | 4 | 1 | 2 | 21 | 1.1 |
| Large changes are ignored unless the most precise stars scatter | 4 | 2 | 4 | 21 | not rerun |

## What failed

- A quantile alone lost 2.8% of the alerts of the `tiny` sky, where a quarter of the stars vary. Ignoring residuals above 25% left 0.1%, but 5 variables among 9
  precise stars still gave a scatter of 77%. Admitting large residuals by the median of the small ones gave 70 false alerts under 25% cloud. The five most precise stars decide now.
- The sum over a star's samples does not tell a seeing residual from a change, because Moffat wings give it a net flux. The core and its four neighbors do.

## Results

- `subtraction_rates.py --kinds varying-seeing --first-seed 700000`: pulls of 1.13 at `snr` 15 to 50 (before: 1.75) and 1.06 for variables (1.90).
- Seeds 810,000 to 810,299, which also guided the steps above: in every kind, the changes found are within 0.3 points, and completeness is not lower.
  Purity of unflagged alerts in varying seeing rose from 98.6 to 99.6%. Pulls are 0.80 to 1.07, as before, and up to 0.1 lower for bright changes.
- 2,048 x 2,048 pixels with 1,500 stars, two frames: one amplifier of 16 at +10% gave 88 unflagged false alerts and gives 0 (92 flagged). Cloud gave 36 and gives 0.
- 400 `tiny` exposures: 23,716 alerts instead of 23,729. Two more detectors name a change that has no alert.
- Under 12% cloud, half of the changes of 30 to 100% of bright stars are below the threshold. They were indistinguishable from the false alerts before.
- Seeds 100,000 to 100,999, run once after the last change, meet every target; `docs/benchmarks.md` has them. K466's test gives 1.03 on 200 new frames.
- CPU time, alternating in one process on 256 x 256 pixels: -2 to +4% by kind of field, after caching the stencils. A later run that includes the fixes of K465 and K467
  gave +1 to +11%. The cross-validation adds 8 ms to a frame that has a transparency surface. The target of no growth is missed.

## K480: What remains at a gain step

Fixed since: see `k480-k490-gain-steps-and-small-patches.md`.

- A star on the boundary, or the only bright star of an amplifier, shares its residual with no neighbor. A step of 10% in a quarter or an eighth of a small
  frame leaves a purity of 97% among unflagged alerts (before: 40 and 57%).
- Errors are still understated there: the rms pull of variable stars is 2.0 to 2.9 at a step of 10% (before: 4.4 to 6.8), and 7 at 20% (15). Under 12% cloud it is 1.2 to 1.7 (about 6).
- With fewer than 6 measurable stars, no scatter is estimated.
