# K59: a lost file stopped its image while a neighbor of the summit was unreachable

Found by an independent tester. With a `summit-main` link and `main` down, a dead summit relay kept an image from its batch.

**Cause.** Any unreachable neighbor counted as a possible holder. The loss was also sent only to `base`.

**Fix.** One reachable neighbor suffices for the batch, and the loss goes to `main` if `base` is unreachable. A site whose last
inventory listed the whole image still makes the batch wait. `files_lost` still needs every neighbor.

**Test.** `tests/simulation/test_dead_summit_host.py::test_unreachable_neighbor_of_the_summit_does_not_delay_the_other_detectors`.

**Cost.** A file that only the unreachable neighbor has gets its alerts in a supplementary image.

**Open.** If an unreachable site last listed the whole image, the other detectors miss their deadline
(`test_unreachable_site_with_the_whole_image_does_not_delay_the_other_detectors`). Counting only reachable sites passes that
test, but fails detectors whose files `main` holds, which `tests/simulation/test_losses.py` forbids.
