# K345: A time correction beside a late detector published an exposure again

**Found by.** An independent tester.

**Symptom.** A partial image was published. Its last detector appeared, and the camera corrected the time in every file. `ID+2` repeated the alerts, and `ID` stayed partial.

**Cause.** A file that repeats its pixels with a new time counted as a stuck detector beside any file with new pixels (K31).

**Fix.** Repeated noise needs evidence of another exposure: one of the new files repeats a detector of an image that has those pixels.

**Open.** K365, with a dead detector or an extra FITS file.

**Cost.** If every other file of an exposure is of a detector that the earlier images lacked, a stuck detector's file is archived alone. Its pixels have had their alerts.

**Tests.** In `tests/client/test_watch_timing.py`, `test_file_with_a_corrected_time_does_not_join_a_late_detector` and
`test_stuck_detector_stays_in_each_image_that_lacks_another_detector`.
