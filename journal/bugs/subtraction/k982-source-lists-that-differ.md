# K822, K982: the right field was refused because its two lists of sources differed

**Found by.** An independent tester, on two real frames of M13 (K822), and `subtraction_rates.py`, on 2% of nebula fields and 0.5% of faint or rotated ones (K982).

**Cause.** Registration paired the sources that each image shows at 6 sigma. On a nebula, one list had up to 40 knots and the other none. The stars of M13 are faint rings, and 2 of 9 paired.

**Fix.** Before a refusal, the reference's sources are measured at their predicted positions in the difference. The field is accepted if over half are removed to within half of their height,
and noise would do so with a probability under 0.001. The candidates are the prior, the peak of the correlation, and a match of binned images.

| Refused of 400 fields, seeds from 1,000 | Before | After the first version |
| --- | --- | --- |
| nebula | 10 | 0 |
| faint-stars | 2 | 1 |
| rotated | 1 | 1 |

M13 is subtracted in both directions, without an alert. Of 640 pairs of different fields, 4 were accepted both before and after: 3 sparse ones and a rotated one, kinds whose few sources may all be changes.

**Failed attempts.** M13 first passed in one direction only. In the other, noise had given a width of 0.2 pixels, and a binned match of three stars removed only 8 of 11 sources.
The offset of the correlation with the width of the binned stars removes all 11. That direction has no measured flux scale.

**Open.** A field of five sources of which three have changed has no evidence but its header. HCOMPRESS files that only declare `BLANK` were not examined.

**Tests.** `test_refused_field.py`, with an expected failure, and `test_real_data.py::test_faint_defocused_frames_of_a_cluster_are_subtracted`.

## Two older suspicions

- A result with the adjacent detector's reference: 50 of 480 such pairs have one, all without alerts. In the 10 that were examined, the frames overlap by a pixel, the warning says "no sensitivity in about 100%", and the searched box is empty.
- Fluxes 20 to 30% too low in crowded fields: not reproduced. In 300 crowded fields, the mean pull of sources above 50 sigma is -0.1, with an rms of 0.9.
