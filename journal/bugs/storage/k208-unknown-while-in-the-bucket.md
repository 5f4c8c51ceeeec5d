# K208: a site called an image unknown while its bucket had not returned the manifest

Found by a review, and reproduced on a simulated ledger. It affects `fetch` and `status` at a site that rebuilds from its bucket.

**Cause.** The ledger answered 404 from its catalog, although it knew of listed manifests that it had not restored.

**Fix.** It answers 503 for an unknown ID while there are such manifests. A corrupt manifest does not count, because waiting cannot restore it.
K267 extends that to the summit, and to a bucket that is not listed yet.

**Test.** `tests/object_store/test_record_restores.py::test_image_is_not_reported_as_unknown_while_the_bucket_has_unrestored_manifests`.

**Cost.** During a rebuild, a mistyped ID gives a retryable error.
