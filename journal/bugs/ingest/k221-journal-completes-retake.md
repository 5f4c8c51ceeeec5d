# K221: the journal gave a retake the identity of the first exposure

Found by an independent tester.

## Symptom

A coordinator retook an ID with fewer files, or a retake's last file came by `polaris ingest`. Those files joined the first exposure, and the
mixture was saved and published.

## Cause

The client gave any subset of the journal's declaration that one's exposure and `camera_id`, and the journal recorded no retake.

## Fix

`declare_object` does not complete a subset that has another readout time and no fingerprint. A retake also erases the `camera_id` of the
journal's declaration, so that later files join only by a fingerprint or with `--resubmit`.

## Rejected option

Recording the retake instead would add a late file of the first exposure to it.

## Test

`tests/node/test_own_files.py::test_journal_does_not_add_files_of_a_retake_to_the_first_exposure`

## Cost

A retake with fewer files gets a conflict, and needs another ID.
