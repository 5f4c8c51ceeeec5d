# K251: stored images are reported as evicted after a catalog loss and a restart

Found by an independent tester. It is open, and by reading a regression of the K165 fix.

**Symptom.** A full summit lost its relay's catalog, and restarted before it had read every file again. `status` reported 28 of the 147 images on its
disk as held. No data was lost, and further ingests corrected the counts.

**Cause.** `Evictor._record_absent_images` durably records unclaimed images as evicted. The queries that correct this are queued only in memory.

**Attempts.** None is built. Querying every evicted image at each start grows with the survey. The K165 fix stays, because a summit that fetches
every image onto a new disk is worse.

**Test.** `tests/simulation/test_small_disks.py::test_stored_images_are_not_recorded_as_evicted_after_a_catalog_loss`, which is expected to fail.
It shows the false record while the queries are pending. In the simulator, a restart of the ledger alone corrects it.
That can take 20 to 30 s, as `test_stored_images_are_adopted_after_a_catalog_loss_and_a_ledger_restart` shows, which is also expected to fail.
