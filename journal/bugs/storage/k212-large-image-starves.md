# K212: beside a partial image, small images starved a large one

Found by a review of a recorded history with 8 MB relays and no faults. Seven images of 5 MB waited 74 to 103 s. It is a regression of the K173 fix.

**Cause.** While any image was partial, an image had to fit in the space that was free at that moment, and reserved none meanwhile. Newer small
images kept taking the space that evictions freed.

**Fix.** The files of whole images count as free for that rule, because they can be evicted. The newest grant can then always be completed, which is
what K173 needs.

**Test.** `tests/simulation/test_small_disks.py::test_fresh_images_do_not_starve_a_large_image_that_fits_after_evictions`.

**Cost.** Smaller images wait behind the large one until the evictions have finished.
