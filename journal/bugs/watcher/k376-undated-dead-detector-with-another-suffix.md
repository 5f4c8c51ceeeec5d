# K376: An undated dead detector is split from its image if the reference has another suffix (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. It is no regression.

**Symptom.** A camera writes `cur/D000.fits` to `cur/D002.fits` without time cards every 16 s, and `D000` is all zeros. The reference has `D000.fits.fz` to `D002.fits.fz`. From the second exposure on, `D000.fits` becomes an image of its own, `cur_D000`. The other two files are submitted as a partial image and get no notice, with or without `--file-count`. No bytes or alerts are lost or repeated. If the dead detector's header is constant too, its file counts as a copy, and the image is partial as well.

**Cause.** `versions._is_named_detector` compares a file without a new time with the reference's files by its whole name, including the suffix. So the file counts as a later version or a copy of the previous exposure's file. With equal suffixes or with time cards, it stays in its image.

**Fix.** None was attempted, for lack of time to test one. A comparison of stems would match the file, but would also match compressed copies of submitted files.

**Cost.** None.

**Test.** `tests/client/test_watch_timing.py::test_undated_dead_detector_of_a_reused_path_stays_in_its_image`, with expected failures for a reference with the suffix `.fz`.
