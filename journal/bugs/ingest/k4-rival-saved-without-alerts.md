# K4: a second exposure under a used ID was saved, and then dropped

Found by the audit.

## Symptom

An emptied, isolated summit took another exposure under a used ID, and with a `summit-main` link reported it as saved. It got no
alerts, `fetch` could not return it, and its loss was no gap. A retry of the first exposure got a final conflict.

## Cause

The loser of an ID was assumed to have had a conflict. A ledger also took its own manifests for all that exist.

## Fix

A processing site seals each complete loser as `ID+rivalN`. Like a supplementary image, number N is sealed only after the lower
numbers are committed, so each exposure gets one image. Its files stay under the original ID, where their manifests already give
them custody. Only a rival that was never complete still counts as `defeated`.

The summit's milestones of an ID cover its complete rivals, because their cameras wait for the same ID. Such a camera gets plans
for its own files until they are saved, and then a conflict that names the new image. Any other conflict is retryable until a
batch exists, or until the ledger has heard both processing sites and its siblings.

Release 0.5.0 told operators to ingest a rival under another ID. The sealer therefore compares digests with the images of the same
size, field and band, and only archives the files that it finds there.

## Rejected options

An ID from a hash of the files differs between ledgers that know different late files, which would publish alerts twice. An
`ImageManifest` with another object's files would let two manifests evict the same files. A `+suppN` ID would present the exposure
as part of the winner.

## Test

`tests/simulation/test_rival_images.py`

## Cost

A restarted, isolated summit answers a reused ID with status 75 instead of 1 until that image has a batch. A winner is saved only
once its rival is saved or lost. The suffix `+rivalN` is reserved. A ledger of release 0.5.0 that proposes a rival image sets the
batch's `parent_image_id` to the original ID.
