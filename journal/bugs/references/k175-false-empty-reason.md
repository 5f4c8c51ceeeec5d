# K175: an empty batch blamed the reference for files that had not arrived

Found by the audit.

## Symptom

An image that was sealed with only a sidecar had the reason "no file pairs with a file of reference". Since the fix of K15, any
stalled image can be sealed so.

## Cause

That reason was the default for every batch without a task.

## Fix

The reason is now "no science file arrived before sealing".

## Test

`tests/simulation/test_own_files.py::test_empty_batch_says_that_no_science_file_arrived`

## Cost

Such a batch of an earlier release cannot be restored by recomputation, because its bytes would differ.
