# K9: a declaration of added files was discarded

Found by a review.

## Symptom

If no added file arrived within `seal_timeout_s`, the image counted as saved again.

## Cause

A manifest was due only for a new file or an abandonment, so the names existed only in the open submission.

## Fix

After `deadline_s` without a file, the summit seals a manifest that lists the names as missing. Every site then shows the image as
partial until they arrive or are abandoned.

## Test

`tests/simulation/test_own_files.py::test_added_file_stays_missing_until_it_is_abandoned`

## Cost

A mistaken addition needs `polaris abandon`.
