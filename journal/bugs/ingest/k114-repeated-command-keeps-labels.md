# K114: a repeated `ingest` kept the labels of the killed run

Found by an independent tester.

## Symptom

A run with the right `--band` or `--science` exited with 0, and the batch used the first run's values.

## Cause

A submission with every file inherited the earlier one's exposure along with its files.

## Fix

Before the seal, a declaration with other labels is planned anew. After it, `ingest_image` stores the files and raises
`ConflictError` if a given label differs.

## Test

`tests/simulation/test_own_files.py::test_repeated_command_corrects_the_labels_of_an_unsealed_image`

## Cost

The corrected run uploads every file again.
