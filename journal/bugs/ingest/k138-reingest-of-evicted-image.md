# K138: ingesting an evicted image again did not repair its lost file

Found by an independent tester. Every copy of a file had rotted, and the `ingest` that `status` advised uploaded nothing.

**Cause.** The upload plan asked only for the files that the summit was fetching, and it fetches no evicted image.

**Fix.** If no site lists an evicted image, the plan asks for every file that the summit lacks. Refilling such images without a camera was
rejected: their remaining files cannot be evicted again, and could fill the summit.

**Test.** `tests/simulation/test_small_disks.py::test_resubmission_repairs_a_lost_file_of_an_evicted_image`.

**Cost.** The camera uploads the whole image for one lost file.
