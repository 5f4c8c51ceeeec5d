# K10: an image that was sealed with only a sidecar made its science files a rival

Found by a review.

## Symptom

After the isolated summit was emptied, the whole image from another journal got no alerts, and the ID stayed partial.

## Cause

Manifests joined only through a science file or a `camera_id`, although a summit that knew the image would have accepted the same
submission.

## Fix

A second pass of the merge joins a manifest that has every declared file, if the image still has no science file and no label or
fingerprint differs. The first camera's late files join in the first pass, so they are not displaced, which was the objection to
this rule in `../../decisions/declarations.md`.

## Test

`tests/simulation/test_rival_images.py::test_science_files_join_an_image_that_was_sealed_with_only_its_sidecar`

## Cost

None.
