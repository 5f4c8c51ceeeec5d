# K49: a restored batch named another reference

**Found by** an independent tester.

**Symptom.** After every catalog had been rebuilt and a batch had rotted at every ledger, its restored copy named the summit's
predicted reference. A refilled gateway then served other inputs than the rest.

**Cause.** A rebuilt catalog took the sealed manifest from the relays, and the restoration combined it with any bytes of the right digest.

**Fix.** The restorer takes the reference and the pipeline from the batch index, and pairs the files again if the catalog disagrees. A manifest
that arrives after its batch is replaced by the committed one. A digest of the manifest in the index was rejected: existing rows lack it, and it
would change with each new manifest field.

**Tests.** The last three in `tests/publication/test_restoration.py`.

**Cost.** A catalog rebuild reads each batch once. Release 0.4.0 indexed no inputs, so its batches are restored only from a gateway that agrees
with the catalog, and no longer by recomputation.
