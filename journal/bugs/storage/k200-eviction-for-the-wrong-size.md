# K200: the summit made no space for a large image while small ones arrived

Found by a review of recorded histories with 8 MB relays, in which images of 5 MB waited for a grant at the head of the queue.

**Cause.** The space to free was the number of missing files times the mean file size of the latest declaration. Since the K173 fix a large image
may upload nothing before it fits, so each small image cancelled its eviction.

**Fix.** Each waiting object counts with its own file size.

**Test.** `tests/simulation/test_small_disks.py::test_summit_evicts_for_a_large_image_while_small_ones_arrive`.
