# K216: A mosaic whose extensions were appended slowly was published several times (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** With `NEXTEND=3` and 4 s between the extensions, each prefix of the file became an image and got a notice.

**Cause.** NEXTEND counted only while no HDU had data.

**Fix.** A file with fewer extensions than its NEXTEND waits until it has not changed for 10 s. Like an exposure that lacks a detector, it waits in the
spool, so a reused path loses nothing. A file that repeats its images and has more replaces that copy.

**Failed attempts.** A wait of 30 s for a file with fewer extensions than its NEXTEND lost exposures under reused paths (K240), and
was undone. Treating it as truncated was rejected: a camera that leaves out a dead detector, and keeps the card, would get no alerts.

**Open.** A pause of over 10 s, or of over `--settle` without NEXTEND. Until the camera continues, the prefix equals a complete file whose alerts are due, so
any wait is too short for some pause. The longer file would have to be processed without its first extensions, which a declaration cannot request.

**Cost.** 8 s for each fresh image whose files have a wrong NEXTEND, except with `--settle 0`.

**Tests.** `tests/client/test_watch_encodings.py::test_mosaic_waits_ten_seconds_for_each_announced_extension`, and
`tests/client/test_watch_encodings.py::test_mosaic_whose_extensions_are_appended_is_submitted_once`, with an expected
failure for each open trigger.
