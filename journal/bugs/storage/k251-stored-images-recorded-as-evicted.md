# K251: stored images were reported as evicted after a catalog loss and a restart

Found by an independent tester. It was a regression of the K165 fix.

**Symptom.** A full summit lost its relay's catalog, and restarted before it had read every file again. `status` reported 28 of the 147 images on its
disk as held. No data was lost, and further ingests corrected the counts.

**Cause.** The relays durably recorded each unclaimed image as evicted. The queries that corrected this were queued only in the ledger's memory.

**Fix.** The query comes first, and the record follows only if no relay has a file of the image. Until then the image is only excluded from
fetching, in memory, so a restart repeats the queries and leaves no false record. The newest images are queried first, because those are the stored ones.

**Rejected.** Querying every evicted image at each start grows with the survey.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_stored_images_are_not_recorded_as_evicted_after_a_catalog_loss` and
`test_stored_images_are_adopted_after_a_catalog_loss_and_a_ledger_restart`.

**Cost.** After a disk replacement, an image that does not fit counts as backlog until its query, of which four run at a time.
After a catalog loss, a full site may evict a newer image before it has adopted an older one.
