# K303: a burst of images waits for evictions at a nearly full summit

Found by a review of a simulator sweep (`polaris simulate --seed 40265`). Seeds 61092 and 61191 show it too.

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

**That test asked for the impossible.** An acknowledged image stays on the summit's disk until two other sites hold it and have read it again. With space for one
image, nine therefore need nine ocean transfers, batches and verifications in sequence. The table's last row, which is already unsafe, takes 15.5 s for a deadline of 10 s.
It is a requirement on the capacity.

**Fix.** The summit keeps the space for a burst free: a quarter of its capacity up to 64 GB, which is ten large images or thousands of small ones, or 5% if that is
more. It is added to the limit of eviction and to every higher one, so refills, second copies and buckets keep their order. A size learned from recent images was rejected,
because it is unknown after a restart, and a first burst has no history. `disk_full` names the capacity for the images that are declared.

A round took 16 images in at least 3 s, which is about 5 a second against a mean of 22. It now takes up to 1,024 images, 4,096 files or 4 GB, and sends 64 releases a tick. A relay
finds a release's query by its ID, where it searched up to 4,096. The rate of eviction on real processes was not measured.

`SpaceGrants` visited every open object in each request and twice a second. It now keeps sums that each change updates, a sorted queue and timers.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_burst_at_a_full_summit_of_the_named_capacity_waits_for_no_eviction`,
`test_summit_that_is_too_small_for_a_burst_names_the_capacity` and `test_one_round_evicts_many_small_images`.

**Cost.** A full summit holds fewer old images, by the space for a burst.

**Found on the way.** A second copy whose files had arrived, and that no relay had claimed when the space ran out, stayed while images were evicted. It is now released with
the others (`test_repair.py::test_second_copies_go_before_the_summit_evicts_for_a_burst`).
