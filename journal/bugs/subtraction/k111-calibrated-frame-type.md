# K111: A flat-fielded science frame counted as a calibration frame

**Found by.** A review, as lead L13.

**Symptom.** `IMAGETYP='flat-fielded'` was declared as a calibration frame, which gets no alerts.

**Cause.** The pattern matched the word anywhere in the value.

**Fix.** Phrases that name an applied calibration are removed first.

**Test.** `tests/client/test_keywords.py::test_calibrated_science_frame_is_not_a_calibration_frame`.
