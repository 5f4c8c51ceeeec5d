# K163: `verify` counted a batch once for each manifest

**Found by** an independent tester.

**Symptom.** With rivals, `verify` reported 33 batches where subscribers had received 22.

**Cause.** It checks the batch of each manifest, and an image ID can have several.

**Fix.** Only the committed manifest counts its batch.

**Test.** `test_verification_counts_a_batch_once_although_its_image_has_two_manifests` in `tests/publication/test_restoration.py`.

**Cost.** None.
