# K3: a file that arrived after its abandonment counted as saved

Found by an independent tester.

## Symptom

A readout host returned after its files were abandoned. `wait_for_milestone` reported `saved` at once, and the loss of the summit
then lost the files.

## Cause

A pending addition was defined by names, and an abandoned name counted as known. The file was in no manifest for up to 2 s.

## Fix

An image reaches no milestone while its submission has a file that no manifest lists, or while a restarted ledger has not asked
its relays. `upload_files` returns only when a ledger lists its files, and `wait_for_milestone` only when the manifests do.

## Test

`tests/simulation/test_own_files.py::test_file_that_arrives_after_its_abandonment_is_not_saved_before_two_sites_have_it`

## Cost

`upload_files` may repeat its declaration until the relay's report has arrived.
