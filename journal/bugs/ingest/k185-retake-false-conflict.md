# K185: a retaken exposure won its ID and still got a conflict

Found by an independent tester. It is an unreleased regression of the rule that a retake competes for an unsealed ID.

## Symptom

A coordinator retook a partial exposure under the same ID, without fingerprints. The retake was sealed and published, but its
uploads and waits raised `ConflictError`. Submitting it under another ID repeated its alerts.

## Cause

A retake's declaration digest covers the readout time only while the ledger sees the earlier submission. Closing the object
dropped that submission, and recorded its conflict under the digest without the readout time, which the retake then had too.

## Fix

The ledger remembers the losing submission, with one conflicting file, and chooses a digest among open and closed submissions
alike. That costs the memory of up to 1,024 exposures and their fingerprints.

## Test

`tests/simulation/test_own_files.py::test_retaken_exposure_that_wins_the_id_gets_no_conflict`.
