# K40: no repair passed through a `base` that had evicted the image

Found by an independent tester. A file that rotted at the summit was never fetched again.

**Cause.** Requests went only to neighbors, and `base` neither had nor fetched an evicted image.

**Fix.** The site that lacks files requests them on behalf of its neighbor, as for K39. Without a complete copy it asks every site
next to that neighbor. Having `base` refill the image was rejected, because it would move a whole image for one file.

**Test.** `tests/simulation/test_small_disks.py::test_repair_passes_through_a_base_that_has_evicted_the_image`.

**Cost.** The files stay at `base` until its next eviction.
