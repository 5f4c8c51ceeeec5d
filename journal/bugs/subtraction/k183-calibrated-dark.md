# K183: `Dark (bias subtracted)` counted as science

**Found by.** An independent tester.

**Symptom.** Its batch reported a failed registration. No release had this bug.

**Cause.** The pattern of K111 continued across punctuation.

**Fix.** A phrase ends at a comma or a parenthesis.

**Test.** `tests/client/test_keywords.py::test_calibrated_calibration_frame_is_a_calibration_frame`.
