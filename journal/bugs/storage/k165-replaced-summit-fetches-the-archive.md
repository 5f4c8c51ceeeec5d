# K165: a summit with replaced disks fetched and evicted the whole archive

Found by an independent tester. After a disk replacement at a summit that had evicted most of 100 images, the ocean link had carried
101 to 108 MB, against 24 MB without the replacement. It also made the final `verify` of the fault histories with 8 MB relays fail: 170 s
after the last fault, the summit still lacked 42 objects.

**Cause.** The eviction records were on the lost disks, so every image counted as backlog, which the K40 fix supplies through `base`.

**Fix.** A `summit` or `base` that is short of space records as evicted each evictable image of which it has no file. That deletes nothing, so
receipts suffice as evidence. It first queries each such image, which adopts any files of a lost catalog (K251). It also requests only as many
of these images as fit, and one more, which causes the shortage.

**Failed attempts.** The records alone changed nothing: a window requests 128 objects, and a requested transfer retries until it ends. Limiting
only evictable images failed too, because a new ledger gets the manifests before the second site's inventory and the batches. Recording each
manifest by itself made the summit give up the first files of an image whose late file was not saved yet.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_summit_with_replaced_disks_fetches_no_more_than_it_can_store` and
`test_images_that_do_not_fit_on_replaced_disks_count_as_evicted_until_space_returns`.

**Cost.** A nearly full site repairs such images one at a time in each window. New disks fill with the oldest images, until new ones displace them.
