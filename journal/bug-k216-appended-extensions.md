# K216: A mosaic whose extensions were appended slowly was published several times (open)

**Found by.** An independent tester.

**Symptom.** With `NEXTEND=3` and 4 s between the extensions, each prefix of the file became an image and got a notice.

**Cause.** NEXTEND counted only while no HDU had data.

**Failed attempts.** A wait of 30 s for a file with fewer extensions than its NEXTEND lost exposures under reused paths (K240), and
was undone. Treating it as truncated was rejected: a camera that leaves out a dead detector, and keeps the card, would get no alerts.

**Open.** Any pause of over `--settle`. The closed prefix is a valid file whose alerts are due, so
no wait is right. The longer file would have to be processed without its first extensions, which a declaration cannot request.

**Test.** `tests/client/test_watch_encodings.py::test_mosaic_whose_extensions_are_appended_is_submitted_once`, with an expected
failure for each open trigger.
