# K244: A restarted watcher discards a spooled exposure (open)

**Found by.** An independent tester.

**Symptom.** An exposure waits for a detector, the watcher restarts, and the camera reuses the paths before they have settled again.
The exposure is never archived.

**Cause.** The snapshots of K190 are only in memory, and the first scan deletes each copy that no journaled image has.

**Open.** No fix has been attempted. One would journal each snapshot, delete that row in the transaction that adds its image, and pair
a restored snapshot with the files of the first scan.

**Test.** `tests/client/test_watch_reused_paths.py::test_spooled_exposure_that_is_overwritten_during_a_restart_is_submitted`, an expected failure.
