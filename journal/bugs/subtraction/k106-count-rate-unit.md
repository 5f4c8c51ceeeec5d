# K106: A zero point per second was corrected twice

**Found by.** A review, as lead L12.

**Symptom.** With `BUNIT='CPS'` and `zero_point_per_second`, magnitudes of a 100 s exposure were 5 too faint.

**Cause.** The words for a rate were recognized in comments, but not in `BUNIT`.

**Fix.** Both use one pattern.

**Test.** `tests/pipeline/test_calibration.py::test_zero_point_per_second_applies_to_a_count_rate_unchanged`.
