# K355: Tile compression of an undated partial image repeated its alerts

**Found by.** An independent tester.

**Symptom.** The last detector appeared late, and the camera compressed every file, which gave them the reference's names. `ID+2` repeated the alerts.

**Cause.** That of K345, with a name of the reference in place of a new time.

**Fix.** That of K345. Without detector cards, the stems of the reference's names tell the detectors apart.

**Cost.** See K345.

**Test.** `tests/client/test_watch_timing.py::test_undated_file_that_is_compressed_does_not_join_a_late_detector`.
