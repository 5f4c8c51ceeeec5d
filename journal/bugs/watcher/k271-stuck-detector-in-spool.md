# K271: A spooled exposure lost the frame of a stuck detector

**Found by.** A review of K241.

**Symptom.** A stuck detector repeated a frame that is not constant, and was written first into a reused path. The waiting exposure was
submitted without that file.

**Cause.** The fix of K241 took repeated noise with a new time for an edit, and dropped the spooled copy at once.

**Fix.** A version with a new time replaces its copy only when every FITS file of the snapshot has a version. Until then the snapshot stays whole.
It is submitted when another of its files is overwritten, or at its timeout.

**Cost.** If a camera corrects the time in only some files of a waiting exposure, the exposure waits for up to 42 s, and the corrected files are archived as later versions.

**Tests.** In `tests/client/test_watch_reused_paths.py`, `test_next_frame_of_a_stuck_detector_does_not_replace_the_spooled_one` and
`test_slow_time_edit_of_a_spooled_exposure_is_submitted_once`.
