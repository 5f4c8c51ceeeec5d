# K164: Late files of an exposure that release 0.3.0 had saved stayed partial

Found by a review. Four of six files were saved before the upgrade. The other two became `ID+2`, which named the four as
missing and was never saved.

**Cause.** That release journaled no image IDs, so the late files found no image, and expected every detector.

**Fix.** They declare no absent detectors if saved files of that release have their time. Without a time of day, the unchanged saved
files in their directory must make up the expected count with them. They still become `ID+2`.

**Cost.** One journal query for each image.

**Tests.**

- `tests/client/test_watch_upgrade.py::test_late_file_declares_no_saved_file_as_missing`
