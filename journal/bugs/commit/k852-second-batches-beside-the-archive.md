# K852: after the loss of three sites, images got second batches although the archive had the first

**Found by** an independent tester.

**Symptom.** The disks of `summit`, `base` and `main` were emptied. Of 4,000 images, 1,198 were committed again, and `verify` reported the difference for good.

**Cause.** A catch-up reads only voting sites, which were all empty. The archive's manifests and small files arrived sooner than its batches.

**Fix.** No ledger proposes an image whose batch a live archive offers. A ledger that starts without batches first waits for the archive's advertisement, for up to twice `link_timeout_s` after a route to it appears.

**Test.** `test_voters_that_have_all_lost_their_disks_copy_the_batches_of_the_archive`. The tester's script passes on real processes.

**Limits.** The loss is still beyond the commit's fault budget. An archive that is cut off before its batches are copied, and a resubmission with another sequence number, can still give two batches.
