# K763: a frame of the right field was refused as another field

**Found by.** The release audit, seed 10752, without a fault: 1 of about 11,800 simulated detectors of 200 by 200 pixels in two runs.

**Symptom.** The detector failed with "the best match removes only 32% of its sources". 0.6.0 subtracted the pair. The check dates from 9279ee7b (K286, K289).

**Cause.** Three variable stars had faded to 0.44, 0.47 and 0.47, and outvoted the constant ones, whose ratios of 0.97, 1.03 and 1.08 agreed less well.

**Failed attempt.** Without the check, the pair gave 14 detections at the wrong scale, so a lower threshold is no fix.

**Fix.** If the check fails, the match is repeated with the other stars. It counts only if it removes half of at least 16 blocks. The frame now has the scale 0.999 and 10 flagged alerts.

**Not reproduced.** A later audit had two such failures on one detector of its 36-detector field. Eleven seeds of that field (5,400 detectors) had none; ten of them also ran before the change.

**Test.** `tests/pipeline/test_refused_field.py::test_frame_of_the_reference_field_is_subtracted`.
