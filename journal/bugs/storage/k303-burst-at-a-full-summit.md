# K303: a burst of images waits for evictions at a nearly full summit

Found by a review of a simulator sweep (`polaris simulate --seed 40265`). Seeds 61092 and 61191 show it too. It is open, and has no fix.

**Symptom.** A summit with little space took one image for each round of eviction. With ticks of 0.5 s, a round took 8 s, and the last of 9 images
missed its deadline. No data is lost.

**Cause.** An image frees its space only after two other sites hold it and its batch exists (4.5 s), they have read it again (1 s), and its receipt
has been withdrawn (2.3 s). The traces show no idle wait longer than the 1 s between two rounds or two requests of the camera.

**Attempts.** The test's summit has space for one image, and its deadline is 10 s. Each row also has the changes of those above it.

| Change | Last batch of 9 images | Of 18 images |
| --- | --- | --- |
| None | 21.8 s | 46.9 s |
| No interval between rounds | 17.9 s | 43.9 s |
| The camera repeats its request after 0.1 s | 18.3 s | 35.6 s |
| No delay after the withdrawal, which allows a false "held" | 15.5 s | 28.5 s |

None is kept. The time stays proportional to the burst: an image cannot leave the summit before two other sites hold it, so each takes at least its transfer
across the ocean. Forwarding uploads from memory would remove the wait, but the summit would then acknowledge files that it does not store.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_burst_at_a_summit_with_space_for_one_image_meets_the_deadline`, which is expected to fail, and
`test_summit_with_space_for_one_image_takes_a_burst_without_a_stall`. The first used to reduce the capacity in the instant of the declarations. The ledger then granted
all nine images on its previous report, and two partial images filled the disk, which is K174.

**Cost.** None, because nothing has changed.
