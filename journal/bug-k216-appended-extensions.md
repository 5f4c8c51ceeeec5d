# K216: A mosaic whose extensions were appended slowly was published several times (partly open)

**Found by.** An independent tester.

**Symptom.** With `NEXTEND=3` and 4 s between the extensions, each prefix of the file became an image and got a notice.

**Cause.** NEXTEND counted only while no HDU had data.

**Fix.** A file with fewer extensions than its NEXTEND settles for 30 s. Treating it as truncated was rejected: a camera that
leaves out a dead detector, and keeps the card, would get no alerts.

**Open.** A pause of over 30 s, or of over `--settle` without NEXTEND. The closed prefix is a valid file whose alerts are due, so
no wait is right. The longer file would have to be processed without its first extensions, which a declaration cannot request.

**Cost.** A file with a wrong NEXTEND is submitted 30 s later.

**Test.** `tests/client/test_watch_encodings.py::test_mosaic_whose_extensions_are_appended_is_submitted_once`, with an expected
failure for each open trigger.
