# K116: a second short interruption ended a long upload

Found by an independent tester.

## Symptom

`ingest` exited with 75 at once at a connection reset that came over 30 s after an earlier one.

## Cause

The 30 s ran from the first failure, whatever was uploaded in between.

## Fix

They restart whenever a further file has been stored.

## Test

`tests/client/test_ingest.py::test_failure_timeout_restarts_when_a_file_is_stored`

## Cost

None.
