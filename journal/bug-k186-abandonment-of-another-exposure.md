# K186: an abandonment applied to another exposure of the ID

Found by an independent tester. Release 0.5.0 has it too.

## Symptom

Two partial exposures had one ID. The camera with fewer files abandoned its others. The other exposure was sealed instead, and
its coordinator was told saved, although it had abandoned nothing. `polaris abandon --wait saved`, and a restarted coordinator
that waited without declaring again, reported the winner's milestone to the loser.

## Cause

An `Abandonment` identified no submission, so the ledger took the one with the most files. A client identifies its exposure only
by a declaration that the same process has made, and does not read the one in its journal.

## Test

In `tests/node/test_own_files.py`: `test_abandonment_does_not_apply_to_another_cameras_exposure` and
`test_restarted_coordinator_of_the_losing_exposure_is_not_told_saved`.
