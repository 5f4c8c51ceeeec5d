# K347: a site could not restore an image with an abandoned lost file from its bucket

**Found by** a review of K229, and reproduced in the simulator with the records that a bucket has.

**Symptom.** An emptied, isolated `archive` restored the image's batch and the manifest that replaces the damaged one. It had no first manifest, so the image was not sealed there.

**Cause.** A manifest in a bucket states that all its files are there, so the damaged one is never written. The batch is, and contains that manifest, but only a `BatchManifest` made the ledger read it.

**Fix.** A replacing manifest does so too.

**Test.** `tests/simulation/test_abandoned_losses.py::test_site_restores_an_image_with_a_lost_file_from_the_records_that_a_bucket_has`.

**Cost.** One read of the batch for each such manifest.
