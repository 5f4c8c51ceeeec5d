# K332: resubmitted files of another field completed a partial image

**Found by** a review of [K263](k263-resubmission-joins-another-camera.md), and reproduced in the simulator.

**Symptom.** An image without fingerprints was sealed with half of its files. The summit lost its disks and was cut off, and took another field's files under that ID with `--resubmit`.
When the links healed, those files completed the first image, and the mixture was saved.

**Cause.** K263's rule that a field or a band outweighs `--resubmit` applied to declarations, and not to the merge of manifests.

**Fix.** The merge has the same rule. The files become a rival image with their own field, and the first image stays partial.

**Test.** `tests/simulation/test_contention.py::test_files_resubmitted_to_an_emptied_summit_join_an_image_unless_their_field_differs`.

**Cost.** If the labels differ only because a coordinator's differ from the headers, the image is split in the same way, unless `--resubmit` has `--field` or `--band`. The rule also applies to manifests of release 0.5.0.
