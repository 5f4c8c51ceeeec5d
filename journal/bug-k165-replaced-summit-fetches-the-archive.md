# K165: a summit with replaced disks fetches and evicts the whole archive (open)

Found by an independent tester. After a disk replacement at a summit that had evicted most of 100 images, the ocean link had carried
101 to 108 MB, against 24 MB without the replacement. The traffic ends, and nothing is lost.

**Cause.** The eviction records were on the lost disks, so every image counts as backlog, which the K40 fix supplies through `base`.

**Not fixed.** A fix must record old images as evicted without fetching them, which changes what an eviction record proves. It was not
attempted.

**Test.** `tests/simulation/test_small_disks.py::test_summit_with_replaced_disks_fetches_no_more_than_it_can_store`, expected to fail.
