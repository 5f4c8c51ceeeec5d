# K224: the files of aborted exposures filled `summit` and `base`

Found by an independent tester. A camera uploaded part of an exposure, and retook it under the same ID. After 23 retakes, ingest stopped for good.

**Cause.** Only the entries of a manifest were ever released, and a submission that loses its ID gets none.

**Fix.** A verification also reads the object's files that no manifest lists, and the reply names them. An eviction deletes those that two other
sites have read, with the image. They are there because uploads are pushed before the seal.

**Rejected.** Deleting every unlisted file would remove the only copy of bytes that a camera uploaded.

**Second fix.** A file stayed if it had not reached two other sites at the eviction, and a release to a bucket left all of them. Every share reply now
names the unlisted files, and the ledger stores the set of such objects. Each round of evictions takes one of them whose image has gone. If two sites
lack the files, it has them sent there, and tries again later.

A ledger that has lost its disk, or has become active between the two evictions, lacks that set. The scrubber queries the evicted images too, so its
next pass restores the set. In the simulator the files went after 28 to 37 s, at both sites.

**Open.** The files stay if the summit loses every disk before the seal, and no image takes the ID again. Queries, verifications and releases all name an object
by its manifest, and none exists. A fix needs a second way to delete files, with new messages between all sites, and was not built. It would free the
uploads that were in progress at one such loss.
`main` and `archive` keep them on disk even with a bucket, because theirs are the last copies.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_eviction_deletes_the_files_of_a_submission_that_lost_the_id`,
`test_file_without_a_manifest_is_copied_to_two_sites_and_then_evicted`, `test_scrubber_finds_the_file_without_a_manifest_that_a_ledger_has_no_record_of`,
and the expected failure of `test_full_base_evicts_a_file_of_which_it_has_no_record`.
Also `test_bucket_sites.py::test_full_site_evicts_the_file_that_a_release_to_its_bucket_has_left` and
`tests/storage/test_file_store_corruption.py::test_verification_names_the_intact_files_that_no_manifest_lists`.

**Cost.** The other sites read such an image once more for each attempt.
