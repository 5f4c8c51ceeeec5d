# K190: Incomplete exposures in reused paths are overwritten before their submission (open)

**Found by.** An independent tester.

**Symptom.** With a missing detector and a 35 s cadence, only the last of three exposures was archived. The watcher logged the
others as changed.

**Cause.** By reading, each overwrite restarts the wait of 42 s for the missing detector, and a lower count is learned only from a
submission.

**Fix.** None has been tried.

**Test.** `tests/client/test_watch_open_faults.py::test_incomplete_exposures_that_reuse_their_paths_are_submitted`, which is
expected to fail.
