# K107: Dead pixels had a high reliability

**Found by.** A review, as lead L12.

**Symptom.** A dead pixel or a 2 x 2 cluster passed `reliability > 0.5`.

**Cause.** Sharpness was measured only in the image that is brighter at the peak, and a dead pixel is in the other one.

**Fix.** The counts that the fainter image's pixels lack against their 3 x 3 medians also lower the reliability.

**Attempts.** A limit of half the alert's flux left a lone dead pixel at 0.58. The fit of a point source doubles a single pixel's
counts, so such a pixel gives exactly one half, and the limit is a quarter.

**Test.** `tests/pipeline/test_reliability.py::test_dead_pixels_have_a_low_reliability`.
