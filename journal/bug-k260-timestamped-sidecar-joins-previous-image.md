# K260: The next exposure's timestamped sidecar joins a waiting image (open)

**Found by.** An independent tester, with a test of the planner.

**Symptom.** An exposure lacks a detector, and `20260301_030035.json` of the next one completes its `--file-count`.

**Cause.** The fix of K242 exempts names with a timestamp from the rule of K213, because one exposure's files can have different timestamps.

**Fix.** None has been tried. Undoing K242 would leave every image of such a camera partial. A sidecar with the exposure's exact timestamp could exclude the others.

**Test.** `tests/client/test_watch_layouts.py::test_next_timestamped_sidecar_does_not_replace_a_dropped_detector`, which is expected to fail.
