# K247: an HTTP coordinator's retake was told saved for the earlier exposure

Found by an independent tester.

**Symptom.** The first exposure's last file arrived between the retake's declaration and its first upload. The retake's wait returned `saved`.

**Cause.** A submission without files and with the winner's `camera_id` counted as replaced by the winner, even if it was the later one.

**Fix.** It counts as replaced only if its readout time is not later.

**Test.** `tests/simulation/test_contention.py::test_retake_without_uploads_makes_the_wait_ambiguous`.

**Cost.** The first exposure's wait must then compare digests, as after any other loser (K177).
