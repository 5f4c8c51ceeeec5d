# K206: `reference add` ignored a corrected field or band

Found by an independent tester.

## Symptom

The command, repeated with another `--band`, exited with 0 and kept the first band.

## Cause

Only `ingest_image` compared the given labels with the sealed ones.

## Fix

`add_reference` makes the same comparison, and raises `ConflictError`.

## Test

`tests/node/test_own_files.py::test_repeated_reference_with_another_label_gets_a_conflict`

## Cost

None.
