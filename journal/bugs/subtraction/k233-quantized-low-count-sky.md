# K233: Quantized sky with few counts was masked as padding

**Found by.** An independent tester.

**Symptom.** In float images of whole counts with default Rice quantization, a sky of 0.1 counts lost all 4 transients, and one of 0.7 gave
6 false alerts. No release had this bug.

**Cause.** The fix of K178 applied the test for sky with few counts to exact pixels only, and took only outliers within one step for noise.
One count is many steps.

**Fix.** One test serves exact and quantized images: a value that surrounds over a tenth of the varying pixels is sky, if most of those are
over a step out of its range. No pixel is masked in 108 unpadded images of 9 skies and 6 encodings.

**Cost.** Padding at the most common value of such a sky stays unmasked, as it does without compression. The skewed noise of such a sky can
still give a few false alerts, compressed or not.

**Test.** `tests/pipeline/test_quantized_padding.py::test_quantized_sky_with_few_counts_is_not_padding`.
