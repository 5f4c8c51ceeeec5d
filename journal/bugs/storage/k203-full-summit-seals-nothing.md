# K203: `abandon` did not free a full summit

Found by a review of K174. At a summit that partial images had filled, an abandonment was accepted and never sealed, so the image was
neither saved nor evicted. The last partial images also got no batch.

**Cause.** While no relay has space, an open object counts as making progress, because an eviction is expected. That also applied if it awaited no
file, and if nothing could be evicted.

**Fix.** An object waits for space only if it awaits a file, and the summit stores an image that is not partial.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_abandoning_missing_files_frees_a_summit_that_is_full_of_partial_images` and
`test_summit_that_is_full_of_partial_images_publishes_the_last_one`.
