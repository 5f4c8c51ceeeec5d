# K375: The darker part of a floating-point HCOMPRESS tile is masked

**Found by.** An independent tester, at 9048708. It is a side effect of K322's fix.

**Symptom.** With one NaN column, 30% of the width 200 counts darker, and `fpack -h -s 4 -q 16`, 57% of the darker part is NaN. A transient there has no alert, and the batch does not name the region.
With the default `-q 4`, the share is 7% at `-s 4` and 97% at `-s 8`.

**Cause.** `fpack` puts the marker ten steps below the tile's lowest value, so the darker sky is within the scale of it. The limit of 0.4 times the sky's distance uses the tile's median, which is the brighter part.

**Decision.** No fix was attempted. K373's rule does not apply, because `fpack` always puts a floating-point marker near the sky. K322's fix stays, because the old bug was worse: the same pairs had 28 to 41 false alerts,
and other files up to 1,000, whatever their sky. A local sky level is the next thing to try.

**Cost.** Transients in the masked part are lost. Compression without a scale avoids it.

**Test.** `tests/pipeline/test_difficult_frames.py::test_darker_part_of_a_floating_point_tile_stays_defined_with_an_hcompress_scale`, an expected failure.

**Later.** Such input is now [flagged or refused](../../decisions/lossy-input.md).
