# K191: A preview copy of one detector repeats its alerts (open)

**Found by.** An independent tester.

**Symptom.** A copy such as `latest.fits`, written with the mosaic, becomes an image of its own.

**Cause.** By reading, the shorter name counts as the original, and the real file then passes as a dead detector.

**Fix.** None has been tried.

**Test.** `tests/client/test_watch_open_faults.py::test_preview_copy_of_one_detector_is_not_processed`, which is expected to fail.
