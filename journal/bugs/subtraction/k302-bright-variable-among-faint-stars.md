# K302: A bright star's change was missed if the other stars were faint

**Found by.** An independent tester.

**Symptom.** With one constant bright star and 4 to 40 faint ones, a bright star's change of 20 to 35% had no alert and no warning in 40 of 120 pairs, and in 34
before the fix of K287.

**Cause.** The flux scale and its error were medians over mostly faint stars, and the tolerance is four times that error. Two bright stars that differed by up to 50%
both counted as constant, so the variable calibrated its own tolerance. With twelve stars, the fit of a varying flux scale absorbed the change.

**Fix.** In `scale_stars.py`, bright stars that agree give the flux scale, offset and seeing. If the only two disagree, the faint stars choose one of them, with a
preference for a scale of 1. Unless two bright stars agree, the batch names the size of the changes that it can miss, if that exceeds three times `min_relative_change`. In the fit of a varying scale, no star
weighs more than the sixth best. A single star again gives the scale only within 10% of 1.

| Changes of 20 to 30% | Pairs | Missed without a warning, before | After |
| --- | --- | --- | --- |
| One constant bright star | 240 | 157 | 0 |
| Two or four | 120 | 3 | 0 |
| None | 60 | 55 | 3 |
| Fluxes from a power law | 60 | 10 | 2 |

**Failed attempt.** Choosing only among the stars that passed for constant left over 50 of the first row's misses. A warning from `min_relative_change` upward
appeared in 20 of 400 ordinary exposures of the `tiny` sky, and five cluster tests that require batches without warnings failed.

A later attempt took the change of seeing from the bright star, removed each faint star's width error from its flux, and used their weighted mean. In six kinds of field, the
scale's rms error went from 3.1 to 7.2% to 2.2 to 7.1%. Of 90 changes of 12%, 18 stayed silent, against 31; of 90 changes of 8%, 49, against 50. Among galaxies it understated its own error by a
factor of 2.3, which risks false alerts, so it was dropped.

**Cost.** Of two bright stars that disagree, the constant one can get the alert, with the warning: in up to 13 of 20 pairs if extinction cancels the change and the seeing differs.
The warning also appears without a change. One of 320 pairs without a change gained a false alert without a warning.

**Open.** A lone bright star's change of 5 to about 15% can still have no alert and no warning (`test_small_change_of_the_only_bright_star_is_reported_or_named`).
One star cannot show its own change, and the faint stars limit any method: with their exact profile, twelve of 1,800 counts give the scale to 1.2%, and eight of 700 to 3.8%, so four errors are 5 and 15%. In the 3 remaining pairs without a constant bright star, no other star was usable and extinction cancelled the change to within 4%.

**Test.** `tests/pipeline/test_difficult_stars.py`: `test_bright_variable_among_faint_stars_is_reported`, `test_two_bright_stars_among_faint_stars_determine_the_flux_scale`
and `test_undetermined_flux_scale_of_bright_stars_is_named`.

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. A measured limit. A lone bright star's change is found or
named in 66 of 100 frames at 8.3%, in 97 at 12%, and in all at 20%.

**The stated limit.** `limiting_flux` is that of blank sky, so these misses were far above it. No method can find them, so the batch now states the limit on a known source:
`limiting_flux` plus `limiting_host_fraction` times that source's flux (`host_limit.py`). The fraction is the largest relative residual without an alert, at least `min_relative_change`,
plus 5.5 errors of the flux scale without the brightest star. Raising `limiting_flux` instead would have misstated blank sky by over 3 magnitudes, and 16 `unsearched_areas` cannot cover every star.

| Field; changes of 8 to 35%, or 750 to 3,000 counts on the galaxy | Frames | Missed | Missed above the limit | Median fraction |
| --- | --- | --- | --- | --- |
| 12 stars of 1,800 counts | 280 | 90 | 0 | 0.13 to 0.16 |
| 8 of 700 | 280 | 252 | 0 | 0.42 to 0.59 |
| 40 of 1,800 | 280 | 17 | 2, at 1.2 times the limit | 0.10 |
| 4 of 3,000 | 280 | 83 | 0 | 0.14 to 0.15 |
| 20 of 30,000 | 280 | 0 | 0 | 0.054 |
| The galaxy of K359 | 800 | 120 | 0 | 0.10 |

`tests/pipeline/test_stated_limits.py` checks three of these fields.
