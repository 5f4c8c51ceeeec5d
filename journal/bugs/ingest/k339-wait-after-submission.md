# K339: a wait after `ingest_image` compared no digest

**Found by** an independent tester.

**Symptom.** `ingest_image` returned "held", and the summit then lost its disks. `wait_for_milestone` returned "saved" for the image's earlier files, or for another camera's exposure.
Without any loss, it did the same after a failed submission under a saved ID and an `abandon_files` that abandoned nothing.

**Cause.** Only `declare_object` and `upload_files` recorded what a wait must cover, and any abandonment cleared the failure that K318 records.

**Fix.** A client keeps the digests of the submitted files that it has not seen saved, and a wait succeeds only if the manifests list them all. An abandonment clears a failure only if each file of
that submission is abandoned, or has a known digest, which the wait then compares.

**Limit.** The client keeps them in memory, for its last 1,024 images. A restarted client knows only the ID, and should repeat `ingest_image` with `wait=SAVED`.

**Tests.** In `tests/node/test_own_files.py`: `test_wait_after_a_submission_covers_the_submitted_files` and `test_abandonment_after_a_failed_submission_permits_a_wait_only_for_its_files`.

**Cost.** Memory for up to 1,024 lists of files. If another process abandons a submitted file, the wait needs `abandon_files` with that name, or `force=True`.
