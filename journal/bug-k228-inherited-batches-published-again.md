# K228: two batches that release 0.5.0 had left were published again

**Found by** an independent tester.

**Symptom.** Release 0.5.0 had committed two exposures under one ID ([K48](bug-k48-two-batches.md)). After the upgrade, subscribers got both again, as `+rival1` and `+rival2`.

**Cause.** Each side took the other's exposure for a rival that had lost the ID and had no batch.

**Open.** An attempt sealed no rival image for an exposure whose batch a peer advertises, and delayed a ledger's first scan by 4 s. It passed on a local cluster, but its other effects are unchecked.

**Test.** An expected failure in `tests/simulation/test_inherited_split.py`.
