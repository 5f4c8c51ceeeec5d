# K42: the summit evicted files of an image that was not saved

Found by an independent tester, in a recorded history. The summit deleted four files of a partial image, and a later upload of
them succeeded without storing them.

**Cause.** Eviction looked at one manifest, whose files were at two other sites.

**Fix.** An image is evicted with all of its manifests, which the same two sites must have verified. The summit keeps it while a
declared file is missing or unsealed.

**Test.** `tests/simulation/test_small_disks.py::test_summit_keeps_a_partial_image_until_it_is_saved`.

**Cost.** Partial images that nobody completes or abandons keep their space at the summit, and can fill it.

**Superseded.** The summit now evicts partial images, and the tests have changed with that rule. See [K174](k174-partial-images-fill-the-summit.md).
