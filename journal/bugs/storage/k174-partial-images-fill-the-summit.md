# K174: partial images that nobody completes fill the summit (open)

Found by a review, and reproduced in the simulator. Once partial images and references fill the summit, it accepts no further file
until an operator abandons missing files or adds space. A readout host that stays down for as long as the disks last causes this.

**Cause.** Since the K42 fix the summit evicts no file of an image that is not saved, and a partial image is not saved.

**Not fixed.** With finite disks the summit must either delete files of an unsaved image or refuse new files. Evicting partial images as
a last resort would bring K42 back, and abandoning their files automatically would report an incomplete image as saved. A refusal loses
nothing, because the camera keeps its files.

**Failed attempt.** Letting the summit evict a partial image that two other sites have verified makes this bug's test pass, and
`test_summit_keeps_a_partial_image_until_it_is_saved` fail. The summit must not discard an image before it is saved, so no rule satisfies both.

`polaris status` names this cause under `disk_full`, with the first image to abandon. That remedy works since the fix of K203.

**Test.** `tests/simulation/test_small_disks.py::test_partial_images_do_not_stop_the_summit`, expected to fail.
