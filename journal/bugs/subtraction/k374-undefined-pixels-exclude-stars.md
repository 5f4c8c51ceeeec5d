# K374: Scattered undefined pixels gave too high fluxes among galaxies

**Found by.** An independent tester, at 9048708. It is a regression of K326.

**Symptom.** With 0.3 to 1% of isolated NaN, 40 galaxies and 15 to 60 stars, `psfFlux` was 27 to 46% too high or more, without a warning, in 8 of 378 pairs.

**Cause.** The search for star candidates dropped each block of 16 by 16 pixels with a NaN, which is 87% of the blocks at 0.8%. With K326's fix, the few remaining sources sufficed
for a match, and galaxies among them gave the profile.

**Fix.** The search also replaces an isolated NaN by the mean of its neighbors. A block with a larger mask is still dropped. K326's fix stays, because both together beat the code before it:

| Fluxes off by over 20% | Before K326's fix | With it | With this fix too |
| --- | --- | --- | --- |
| 378 pairs with galaxies | 36 | 68 | 19 |
| Pairs among those with two such fluxes and no warning | 0 | 8 | 0 |
| 150 mixed fields | 33 | 21 | 15 |
| 151 real pairs with added NaN and transients | 114 | 122 | 117 |

The real pairs gave 567, 581 and 583 of 604 transients, and 36, 38 and 39 other alerts.

**Cost.** For an image with NaN, one copy and one more pass over the searched rows.

**Test.** `tests/pipeline/test_difficult_frames.py::test_isolated_undefined_pixels_do_not_exclude_star_candidates`.
