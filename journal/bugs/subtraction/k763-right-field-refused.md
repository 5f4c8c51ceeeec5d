# K763: a frame of the right field is refused as another field (open)

**Found by.** The release audit, seed 10752, without a fault: 1 of about 11,800 simulated detectors of 200 by 200 pixels in two runs.

**Symptom.** The detector fails with "the best match removes only 32% of its sources", and has no alerts. `reprocess` with the same reference
fails again. The audit found that 0.6.0 subtracts the pair, so this is a regression. The check dates from 9279ee7b (K286, K289).

**Cause, as far as known.** `verify_registration` needs 50%. The match that it rejects rests on three stars, and has a flux scale of 0.44.
Why the fit ends there was not traced.

**Tried.** Without the check, the pair gives 14 detections, 10 of them with a signal-to-noise ratio under 3. So a lower threshold is no fix:
it would replace a named failure with doubtful alerts, and admit other fields again.

**Test.** `tests/pipeline/test_refused_field.py`, a strict expected failure. Its control subtracts the reference from itself.
