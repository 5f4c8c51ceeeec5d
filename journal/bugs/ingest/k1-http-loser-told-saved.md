# K1: both of two HTTP cameras were told saved

Found by an independent tester.

## Symptom

Two cameras followed the five documented steps with one ID. Both got 204 for every file and the milestone `saved`, and `fetch`
returned one camera's files.

## Cause

A relay answered `PUT /v1/files` without asking a ledger, and the status request names only the ID. After its last plan, the loser
made no request that could fail.

## Fix

The relay replies to a `PUT` only when a ledger has recorded the file for a submission that can still be sealed. The file that
completes a submission is confirmed only after the seal. An equal sidecar of a closed submission proves nothing, and gets 503.

A host that has uploaded its share may already be waiting when its submission loses. A wait therefore ends with 503 if the ledger
chose between submissions during it or in the 2 s before it, which sends every client back to its declaration.

## Rejected options

Withholding the milestone until the loser has been told would let a crashed loser block the winner. A further step in the manual
would leave existing clients unsafe.

## Test

`tests/node/test_own_files.py::test_http_camera_that_loses_the_id_gets_an_error_before_any_milestone`

## Cost

Each `PUT` takes one round trip to the ledgers, or 0.1 s while one of three is down. With no ledger it stores the file and answers
503. Upload streams are unchanged. An HTTP host that uploads only a share, and then pauses for over 2 s before it waits, must
still repeat its declaration to learn of a loss.

`k177-http-host-waits-late.md` replaces that 2 s rule.
