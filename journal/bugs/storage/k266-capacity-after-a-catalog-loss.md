# K266: a relay exceeded `capacity_gb` after the loss of its catalog

Found by an independent tester. A summit held 152 images, where its limit allows 108.

**Cause.** The used bytes are a sum in the catalog, which a rebuild resets. The files counted only as they were read again, and the site
meanwhile fetched its evicted images into the space that seemed free.

**Fix.** From a rebuild until every file is indexed, a relay lists its directories and counts the files without an entry. It lists those that
have such files again, so files that another program deletes stop counting. Without a limit, the free space was right, but the reserve was too small.

**Rejected.** One complete listing in the rebuild would keep a large relay from starting, and would never notice a later deletion.

**Test.** `tests/storage/test_file_store_corruption.py::test_files_count_against_the_capacity_before_they_are_adopted`.

**Cost.** After a catalog loss, a relay starts up to 2 s later, and then lists for up to 50 ms of each second. What it has not listed yet does not count.
