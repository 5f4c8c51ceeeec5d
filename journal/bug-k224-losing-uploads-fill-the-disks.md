# K224: the files of aborted exposures filled `summit` and `base`

Found by an independent tester. A camera uploaded part of an exposure, and retook it under the same ID. After 23 retakes, ingest stopped for good.

**Cause.** Only the entries of a manifest were ever released, and a submission that loses its ID gets none.

**Fix.** A verification also reads the object's files that no manifest lists, and the reply names them. An eviction deletes those that two other
sites have read, with the image. They are there because uploads are pushed before the seal.

**Rejected.** Deleting every unlisted file would remove the only copy of bytes that a camera uploaded.

**Open.** An unlisted file stays if it had not reached two other sites at the eviction, or if a verifier runs release 0.5.0. A release to a bucket
deletes none, and neither does anything for an object that is never sealed. The `one copy` case of the test is an expected failure.

**Tests.** `tests/simulation/test_small_disks.py::test_eviction_deletes_the_files_of_a_submission_that_lost_the_id` and
`tests/storage/test_file_store_corruption.py::test_verification_names_the_intact_files_that_no_manifest_lists`.
