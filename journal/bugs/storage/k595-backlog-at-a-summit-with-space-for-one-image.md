# K595, K650: a backlog misses its deadline at a summit with space for one image

Found by `polaris simulate --seed 10064`. The summit has 18.2 MB for images of 7 + 3 MB, and 8 images wait when the link returns. No data is lost.

**First cause: a grant expired although its camera could not use it.** The second image had stored its file of 3 MB, and 5.2 MB were free. `SpaceGrants` compared that
with the mean file size, 5 MB, and concluded that the camera was idle. An expired grant puts its image behind every other, so six later images overtook it. Under a steady
stream it would have waited without a limit.

**Fix.** The mean of the *missing* files decides. A grant whose file does not fit stays, unless a queued image fits completely without an eviction.

**Wrong guess.** That this explained the violation. With the fix, the images complete in order, and the last one is as late as the second was.

**Second cause: seven evictions in sequence**, as in [K303](k303-burst-at-a-full-summit.md). Each took 8.4 s with this seed's ticks of 0.5 s and syncs of up to 0.3 s.
The other sites read their copies again only after the batch had reached the summit, although they had the files 1 s earlier.

**Fix.** If nothing else is evictable, a round verifies the images that lack only their batch. The withdrawal and the release still wait for the batch, and the round's
deadline still limits the age of the evidence. If the batch comes later, the image is verified again. No further early round starts meanwhile, so an outage of the commit causes one.

Virtual seconds from the reconnection to the last batch, with `--extra-fault backlog`:

| Seed | Before | First fix | Both |
| --- | --- | --- | --- |
| 10064 | 65.0 | over 60 | 56.5 |
| 40265 | 68.5 | over 60 | 64.5 |
| 61092 | 64.0 | over 60 | 59.5 |
| 61191 | 69.0 | over 60 | 55.0 |
| 1 to 8, mean | 25.4 | 26.2 | 24.1 |

**K650 is open.** Seed 40265 still misses the deadline, and the other three pass narrowly. The time remains proportional to the backlog, and `disk_full` names the capacity that avoids it.
Two options were not built. Running the evictor on each message instead of each tick would help mainly with the simulator's long ticks. Withdrawing the receipt during the
verification would hide the copy that a failed verification needs for its repair.

**Tests.** `tests/ledger/test_space_grants.py::test_image_whose_last_file_exceeds_the_free_space_keeps_its_grant_until_the_eviction`,
`tests/simulation/test_small_disks.py::test_full_summit_verifies_an_image_during_its_commit_and_keeps_it_until_the_batch`, and in `tests/simulation/test_extra_faults.py`
`test_backlog_of_eight_images_passes_a_summit_with_space_for_one`, whose seed 40265 has passed since the timeouts of votes changed.
K650 remains for a larger backlog: `tests/simulation/test_backlog_at_a_full_summit.py` has 40 images as an expected failure.

**Cost.** An image whose batch takes over a minute is read twice at the other sites.
