# K365: A time correction beside a late detector repeats the alerts of a camera with a dead detector or an extra FITS file (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. K345's fix left it.

**Symptom.** A partial image is published. Its last detector appears, and the camera corrects the time in every detector's file. If one detector is dead, or the exposure has a FITS file without a detector card, `ID+2` repeats the alerts, and `ID` stays partial.

**Cause.** In `versions._joins_new_exposure`, a dead detector's file has no noise, so it forms a new image with the late detector. The edited files then join that image as its missing names. An extra file makes `has_distinct_detectors` false, which counts as a repeated detector.

**Fix.** None was attempted, for lack of time to test one. The same conditions keep a dead or stuck detector in its next exposure (K31), so a wrong change would leave those images partial.

**Cost.** None.

**Test.** `tests/client/test_watch_timing.py::test_time_correction_beside_a_late_detector_is_not_processed_again`, with an expected failure for each trigger.
