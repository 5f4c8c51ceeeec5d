# K190: Incomplete exposures in reused paths were overwritten before their submission

**Found by.** An independent tester.

**Symptom.** With a missing detector and a 35 s cadence, only the last of three exposures was archived. The watcher logged the
others as changed.

**Cause.** An exposure waited 42 s for its missing detector, and the camera's directory had its only copy.

**Fix.** A waiting exposure is copied to a spool beside the journal. If one of its FITS files vanishes, and no moved, edited or compressed version
appears, the whole snapshot is submitted from the spool. If the copy fails, the exposure is submitted without waiting. The snapshot also
keeps a sidecar that the camera replaces for its next exposure.

**Rejected.** Learning that a camera reuses its paths loses the first exposure. Never waiting, and leaving that to the summit, would
derive image IDs and detector names from the first file alone.

**Cost.** One local copy of each fresh exposure whose camera pauses for `--settle` before its last file. The scan waits for that copy.

**Tests.** `tests/client/test_watch_reused_paths.py`, and
`tests/client/test_watch_open_faults.py::test_incomplete_exposures_that_reuse_their_paths_are_submitted`.
