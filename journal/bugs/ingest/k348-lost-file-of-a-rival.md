# K348: a rival image could not abandon a lost file

**Found by** a review of K229, and reproduced in the simulator.

**Symptom.** No site had a sealed file of a rival image. `abandon` refused it, so the image was never saved, `status` named the loss for good, and plain HTTP waits for the original ID got 503.

**Cause.** A rival's manifests are stored under the original ID, and only those of the ID's winner could be replaced.

**Fix.** The replacement is sealed under the original ID. Its replaced manifests count like the winner's, and the rival image's status omits the file.

**Test.** `tests/simulation/test_abandoned_losses.py::test_rival_image_is_saved_without_a_lost_file_after_it_is_abandoned`.

**Cost.** None beyond that of K229.
