# K2: a coordinator was told saved for an earlier exposure

Found by an independent tester.

## Symptom

`declare_object` and `wait_for_milestone` succeeded at once for a new exposure under a used ID. Only the readout hosts got a
conflict.

## Cause

If every declared name was sealed, the ledger returned the sealed digests and left the comparison to the client. A coordinator has
no files to compare.

## Fix

`ledger/ingest/identity.py` refuses such a declaration unless it identifies the sealed exposure: by a fingerprint, or by the
camera, the field, the band and a readout time within 10 s. The same rule keeps a later exposure of one coordinator from filling a
partial image. Within those 10 s, the client refuses the milestone if the image was complete before its declaration and has
another readout time.

Lead L1 reproduced in two further ways. A readout host's `wait_for_milestone` checked nothing, and now checks the digests that the
host uploaded. An equal sidecar passed an aborted submission's field and reference on to another camera, and now does so only if
field, band and fingerprints agree.

## Test

`tests/simulation/test_own_files.py` and `tests/node/test_own_files.py`

## Cost

A restarted coordinator without fingerprints must repeat its readout time. Nothing else distinguishes it from one that reuses the
ID.
