# K186: an abandonment applied to another exposure of the ID

Found by an independent tester. Release 0.5.0 has it too.

## Symptom

Two partial exposures had one ID. The camera with fewer files abandoned its others. The other exposure was sealed instead, and
its coordinator was told saved, although it had abandoned nothing. `polaris abandon --wait saved`, and a restarted coordinator
that waited without declaring again, reported the winner's milestone to the loser.

## Cause

An `Abandonment` identified no submission, so the ledger took the one with the most files. A client identifies its exposure only
by a declaration that the same process has made, and does not read the one in its journal.

## Fix

An `Abandonment` can carry the declaration, which the ledger resolves like a repeated one. The Python client sends it whenever it
has declared or uploaded the image. A ledger of release 0.5.0 ignores the field. Only the submission with the most files is sealed,
so a camera with fewer waits until then, and gets a conflict.

An abandonment without a declaration gets a conflict if the ID has had several exposures, which the manifest records
(`k177-http-host-waits-late.md`). So does `wait_for_milestone` of a client that has neither declared nor uploaded the image. `force`
selects the exposure that `status` shows, because an operator could otherwise never abandon the files of such an image.

## Rejected option

The journal's declaration cannot identify the caller: it has no fingerprints, and a retake does not replace it.

## Test

In `tests/node/test_own_files.py`: `test_abandonment_does_not_apply_to_another_cameras_exposure` and
`test_restarted_coordinator_of_the_losing_exposure_is_not_told_saved`. Also `tests/simulation/test_contention.py`, and
`tests/deployment/test_upgrade_ingest.py` for a ledger and a client of release 0.5.0.

## Cost

The winner's restarted coordinator must declare again too, and its operator needs `--force`.
