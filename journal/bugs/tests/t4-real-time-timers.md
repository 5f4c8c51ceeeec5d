# T4: four tests depended on a product timer in real time

Found by a review.

## Symptom

They could fail if the host stalled for 0.6 to 3 s.

## Cause

Each needed a reply or an upload to finish before a timer of the client or the ledger.

## Fix

The two timeout tests expire the client's timeout themselves, once its first attempt has failed. The test of shared upload slots
raises the timers that give up a silent relay. The test of a slow upload repeats its declaration after the first two files, which
opens the same submission if it has timed out. All assertions are unchanged.

## Test

`tests/client/test_ingest.py`, and
`tests/references/test_cluster_supplements.py::test_upload_that_outlasts_the_seal_timeout_is_sealed`

## Cost

None.
