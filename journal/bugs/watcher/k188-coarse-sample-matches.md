# K188: New, coarsely quantized exposures were archived without alerts

**Found by.** An independent tester.

**Symptom.** With `fpack -q 1`, a hot column and a reused path, 2 to 4 of 8 exposures got an empty batch. No release had this bug.

**Cause.** The fix of K24 compares samples within three quantization steps, and one hot pixel made such a match count as evidence.

**Fix.** A quantized match counts only if at least 8 pairs of neighbors differ by more than that tolerance.

**Cost.** A coarsely quantized version is recognized only by its name and time.

**Test.**
`tests/client/test_watch_open_faults.py::test_coarsely_quantized_exposure_with_a_new_time_under_a_reused_path_is_processed`.
