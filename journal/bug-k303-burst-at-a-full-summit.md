# K303: a burst of images waits for evictions at a nearly full summit

Found by a review of a simulator sweep (`polaris simulate --seed 40265`). It is open.

**Symptom.** A summit with little space took one image for each round of eviction. With ticks of 0.5 s, a round took 8 s, and the last of 9 images
missed its deadline. No data is lost.

**Cause.** An image frees its space only after two other sites hold it and its batch exists (4.5 s), they have read it again (1 s), and its receipt
has been withdrawn (2.3 s).

**Attempts.** None is built. Each of those steps keeps a promise, and shorter ones would only raise the size of the burst that fails. Forwarding
uploads from memory would remove the wait, but the summit would then acknowledge files that it does not store.

**Test.** `tests/simulation/test_small_disks.py::test_burst_at_a_summit_with_space_for_one_image_meets_the_deadline`, which is expected to fail.
