# K11: a retaken exposure kept the age of the first

Found by an independent tester.

## Symptom

A camera declared an ID, crashed, and submitted a new exposure under it after the deadline. The batch arrived a second after that
readout, flagged late.

## Cause

A ledger kept one monotonic readout time for each ID. With the same `camera_id`, the second declaration also counted as a
repetition, and kept the first readout time.

## Fix

The timeline keeps a time for each ID and readout time. A repetition whose readout time is over 10 s away is a submission of its
own.

## Test

`tests/simulation/test_own_files.py::test_retaken_exposure_has_its_own_readout_time_and_age`

## Cost

None.
