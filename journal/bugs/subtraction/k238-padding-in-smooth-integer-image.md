# K238: Padding stayed unmasked in an integer image with correlated noise

**Found by.** An independent tester.

**Symptom.** A real image of M13 with 75 columns of zeros as the reference lost all 4 transients, and gave 13 false alerts.

**Cause.** The image passed for noise-free: under 8% of its varying pixels were strict minima, because rounding makes over half of its
minima two pixels wide.

**Fix.** Those minima count too, which gives 18%. The threshold is unchanged.

**Cost.** None.

**Test.** `tests/pipeline/test_masks.py::test_padding_is_masked_in_an_integer_image_with_correlated_noise`.
