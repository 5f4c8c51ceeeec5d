# K39: `base` filled with incomplete images

Found by an independent tester. A backlog larger than the disks of `base` stayed at the summit with every link up.

**Cause.** `base` requested nothing while it was full, and could evict nothing, because `main` had no complete image. It also
stopped, without counting as full, if its next file was larger than the space above the reserve.

**Fix.** The site beyond a full `base` has the files sent into its reserve or transit cache, 256 MB at a time, and fetches them.
`base` can then evict its incomplete images. The next file's size counts in the decisions to be full and to evict. Deleting
incomplete images without two other copies was rejected, because it weakens the rule for evictions. The first version evicted one
image without end: a file that arrived after the eviction cleared the relay's record of it. Only a whole share clears that record
now.

**Test.** `tests/simulation/test_small_disks.py`: `test_backlog_passes_through_a_base_that_is_full_of_incomplete_images` and
`test_base_evicts_for_a_backlog_file_that_is_larger_than_its_reserve`.

**Cost.** Backlog files in transit may use the reserve of a full `base`, and have the urgency of a reference.
