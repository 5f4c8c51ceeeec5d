# K174: partial images that nobody completes filled the summit

Found by a review, and reproduced in the simulator. Once partial images and references fill the summit, it accepts no further file
until an operator abandons missing files or adds space. A readout host that stays down for as long as the disks last causes this.

**Cause.** Since the K42 fix the summit evicts no file of an image that is not saved, and a partial image is not saved.

**Why it stayed open.** With finite disks the summit must either delete files of an unsaved image or refuse new files. Evicting partial images as
a last resort would bring K42 back, and abandoning their files automatically would report an incomplete image as saved. A refusal loses
nothing, because the camera keeps its files.

**Failed attempt.** Letting the summit evict a partial image that two other sites have verified makes this bug's test pass, and
`test_summit_keeps_a_partial_image_until_it_is_saved` fail. The summit must not discard an image before it is saved, so no rule satisfies both.

**Fix.** The contract changed: a partial image is never saved, but the summit may evict it under the usual rule, because all its bytes
are then durable at two sites. Keyed images, which are often partial, made that necessary. Late files get their own manifests, and "saved" needs two sites
that hold every manifest, so nothing else had to change. Partial images go oldest first with the others. Putting them last would have turned the summit into a
store of partial images.

That deleted the special cases which protected partial images: the deferral of K173 with its scans, `find_blocking_partial_image`, and the evictor's
knowledge of open additions.

**A second deadlock.** The burst test still failed, with one batch of nine. Three unsealed images filled the disk, and none was sealed, because their
camera kept retrying and a refused upload counts as activity (K401). An image is now sealed at its deadline if a relay refuses its files and the
summit stores no image that it could evict. The first attempt inferred the refusal from the size of the image's first file, and stalled at seven batches with
3 MB free and files of 3 and 7 MB. The relays' own report of a refusal works, and the simulator now models it.

**Cost.** At a summit that is full during an outage, an image that does not fit can take the space that would have completed a partial one. Both wait for the
outage to end. An image that is larger than the free space may be published in two batches.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_partial_images_do_not_stop_the_summit`, `test_evicted_partial_image_is_saved_only_with_its_late_file` and
`test_burst_that_is_granted_on_an_outdated_capacity_is_published`. In `test_keyed_images.py`: `test_partial_image_that_the_summit_has_evicted_takes_and_saves_further_files`.
