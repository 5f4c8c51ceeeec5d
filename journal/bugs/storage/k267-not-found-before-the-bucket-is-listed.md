# K267: an image that was only in a bucket was reported as unknown

Found by a review, and reproduced on a ledger's route with a mock of the bucket.

**Cause.** The K208 fix covered only manifests that the ledger had already listed, and only `status` and `fetch` at sites other than the summit.

**Fix.** A ledger answers 503 for an unknown ID until its process has listed the whole bucket and restored the manifests. That also applies to
`verify --image` and `reprocess`. The summit does so for a request with `requires_complete=1`, which the operator's client sends. A camera still
gets 404 there, as from any emptied summit, because it asks about each new ID and ingest must not wait for a bucket.

**Rejected.** A stored record of the listing would be wrong after a rollback of the ledger's disk.

**Test.** `tests/object_store/test_record_restores.py::test_image_is_unknown_only_after_the_whole_bucket_is_listed_and_restored`.

**Cost.** A ledger's first listing runs without pauses: three requests for each 1,000 objects. Until it ends, a mistyped ID gives a retryable error.
