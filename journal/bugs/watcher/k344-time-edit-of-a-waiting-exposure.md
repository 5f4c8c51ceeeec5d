# K344: A time correction in a waiting exposure repeated a detector's alerts

**Found by.** An independent tester. It was a regression from K271.

**Symptom.** The camera corrected the time of one file before the last detector appeared. Two partial images had that detector's alerts, and neither was saved.

**Cause.** The spool submitted the earlier version (K271), and the corrected file then joined the last detector as a stuck one.

**Fix.** That of K345. The corrected file is archived without alerts, and the last detector joins the image.

**Cost.** The exposure still waits for up to 42 s (K271), and its last detector may be in a supplementary image.

**Test.** `tests/client/test_watch_timing.py::test_file_with_a_corrected_time_does_not_join_a_late_detector`.
