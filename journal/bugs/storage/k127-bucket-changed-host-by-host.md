# K127: a site that changed its bucket host by host counted files in the old one

Found by an independent tester. After a change of `object_store.bucket`, half of the files were neither in the new bucket nor on disk,
and `status` was healthy.

**Cause.** No message named its bucket. A relay with the old table confirmed files in the old bucket, and the ledger wrote the manifest
to the new one. A replica also adopted the active ledger's listing of another bucket.

**Fix.** `BucketReply` and `Inventory` name the service, bucket and prefix. A reply about another bucket is an error, and such a listing
is ignored.

**Test.** `tests/object_store/test_record_checks.py::test_upload_counts_only_in_the_bucket_of_the_ledger` and
`tests/simulation/test_bucket_sites.py::test_replica_with_another_bucket_does_not_adopt_the_listing_of_the_active_ledger`.

**Cost.** Uploads pause until every host has the change. Release 0.5.0 omits both fields, and its replies are still trusted.
