# K228: two batches that release 0.5.0 had left were published again

**Found by** an independent tester.

**Symptom.** Release 0.5.0 had committed two exposures under one ID ([K48](bug-k48-two-batches.md)). After the upgrade, subscribers got both again, as `+rival1` and `+rival2`.

**Cause.** Each side took the other's exposure for a rival that had lost the ID and had no batch.

**Fix.** An exposure whose batch a peer advertises gets no rival image. `status` and `verify` still report the two batches.

That alone left one rival image, which a ledger sealed 0.7 s after its start. A ledger therefore seals none in its first 4 s, which is the cost.

**Test.** `tests/simulation/test_inherited_split.py`.

**Limit.** A site that has both manifests, and has heard from no holder of the other batch by then, cannot tell that exposure from an ordinary rival.
