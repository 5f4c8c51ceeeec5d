# K244: A restarted watcher discarded a spooled exposure

**Found by.** An independent tester.

**Symptom.** An exposure waited for a detector, the watcher restarted, and the camera reused the paths before they had settled again.
The exposure was never archived.

**Cause.** The snapshots of K190 were only in memory, and the first scan deleted each copy that no journaled image had.

**Fix.** Each copy is synced, and each change of a snapshot is then written to the new table `spooled_snapshots`. A restarted watcher restores the snapshots of
its directory, and its scanner takes their files as complete, so the wait continues as without a restart. A file that a journaled
image has is not restored, which covers a crash between the two writes. The snapshots of another directory keep their copies.

**Cost.** One sync of each spooled file, and one journal transaction for each change of a snapshot, during the scan. An earlier release ignores the table.

**Tests.** In `tests/client/test_watch_reused_paths.py`, `test_spooled_exposure_that_is_*_during_a_restart_*`, `test_spooled_exposure_survives_*` and
`test_exposure_that_is_journaled_just_before_a_crash_is_not_restored`.
