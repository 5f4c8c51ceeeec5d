# K173: an image that did not fit took the space that completes a partial image

Found by a review of a recorded history (seed 19, two summit relays of 8 MB). It is a regression of the K42 fix. At the end the
summit held 3.1 MB of references, two partial images with three of their four 1.26 MB files, and two files of a third image. No
relay had space for a late file, and 24 images were not saved. A second run with the same options converged without the fix, so that
seed is no test of it.

**Cause.** The only object with a grant could exceed the free space, on the assumption that eviction makes room. Since K42 a partial
image is not evicted. A new image then used up the free space and became partial too, and none of them could be completed. Also, a
declaration of only the late files was queued as an image without files.

**Fix.** An object that exceeds the free space gets no grant while a partial object needs less, and reserves nothing in the queue
meanwhile. Its declaration still starts the eviction. A ledger without a relay's report counts no free space.

**Rejected.** Reserving the missing bytes of every partial image would let a camera that never returns block images that fit.
The first attempt exempted a ledger without reports, and so gave the space away just after a restart.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_image_that_does_not_fit_leaves_the_space_that_completes_a_partial_image` and
`test_last_free_space_goes_to_the_partial_image_that_it_completes`.

**Cost.** At a full summit with a partial image, an upload starts only when the whole image fits, and smaller images can overtake it.
The need of a partial image is estimated from the mean size of its files, for the open objects and the 8 newest sealed ones.
In one run of that history with the fix, every client finished, but 21 of 214 images waited over 60 s for their batch, up to 161 s. Of
those, 19 were images of 5 MB, a third of the summit's space.

**Superseded.** The summit now evicts partial images, and the tests have changed with that rule. See [K174](k174-partial-images-fill-the-summit.md).
