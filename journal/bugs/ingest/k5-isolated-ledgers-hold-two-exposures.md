# K5: one of two held exposures got no alerts

Found by a review.

## Symptom

Two cameras reached summit ledgers that could not hear each other. Both were told held, and only one exposure was published.

## Cause

That of K4: the batch chose one manifest, and nothing published the other. A third camera was also given a plan that needed no
upload while the two were contested, so it could wait for their milestone.

## Fix

The loser becomes a rival image (`k4-rival-saved-without-alerts.md`). A camera that matches neither sealed exposure gets a
retryable error until the batch exists.

## Test

`tests/simulation/test_rival_images.py::test_cameras_at_two_isolated_replicas_both_get_alerts`

## Cost

None beyond that of K4.
