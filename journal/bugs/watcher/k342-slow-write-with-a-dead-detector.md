# K342: A slowly written exposure that lacked a detector got no batch for ten minutes

**Found by.** An independent tester. It was a regression from K285.

**Symptom.** Files grew for 17 s or more, and one detector never appeared. The image was declared after its deadline, so the summit waited `seal_timeout_s`.

**Cause.** The declaration counted from the first write, and the wait for other detectors from the last.

**Fix.** Both count from `ExposureFiles.deadline_start_time`. An exposure that lacks only sidecars still waits from the last write (K370).

**Cost.** A detector that follows a slow write has less time to be in the first batch. A write of over about 48 s still ends in a declaration after the deadline, which waits as the manual says.

**Test.** `tests/client/test_watch_timing.py::test_slowly_written_exposure_that_lacks_a_detector_is_declared_before_its_deadline`.
