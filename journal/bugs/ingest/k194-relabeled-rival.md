# K194: a mislabeled rival got no alerts when it was submitted with the right labels

Found by a review.

## Symptom

A rival image had a wrong field, band, frame type or reference, and so an empty batch. Its files, ingested under another ID with the right
values, were only archived. The fix of K145 introduced this. A rival whose bytes a calibration frame had was also only archived.

## Cause

Equal digests counted as proof that the files already had their alerts.

## Fix

A submission repeats a rival only if its field, band, frame type and named reference are equal too. The search for an earlier copy of a rival
compares the frame type.

## Test

In `tests/simulation/test_rival_images.py`: `test_mislabeled_rival_gets_its_alerts_when_it_is_submitted_with_the_right_labels` and
`test_rival_gets_its_alerts_although_a_calibration_frame_has_its_bytes`.

## Cost

None.
