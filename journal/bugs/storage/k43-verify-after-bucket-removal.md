# K43: `verify` hung after the `object_store` table was removed

Found by an independent tester. `verify` never ended, and the scrubber stopped at the first image.

**Cause.** The ledger kept its stored listing of the bucket, and waited for read-backs that no relay answered.

**Fix.** A ledger without the table deletes the listing, and a relay without it answers with an error. A relay that reports and
never finishes a read blocked both in the same way, and now times out.

**Test.** `tests/simulation/test_bucket_sites.py::test_scrubber_reads_local_files_after_the_object_store_is_removed` and
`tests/simulation/test_scrubbing.py::test_verification_ends_if_a_relay_reports_and_never_reads`.

**Cost.** A bucket that is configured again is listed again.
