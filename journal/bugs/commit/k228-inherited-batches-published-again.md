# K228: two batches that release 0.5.0 had left were published again

**Found by** an independent tester.

**Symptom.** Release 0.5.0 had committed two exposures under one ID ([K48](k48-two-batches.md)). After the upgrade, subscribers got both again, as `+rival1` and `+rival2`.

**Cause.** Each side took the other's exposure for a rival that had lost the ID and had no batch.

**Fix.** An exposure whose batch a peer advertises gets no rival image. `status` and `verify` still report the two batches.

That alone left one rival image, which a ledger sealed 0.7 s after its start. A delay of 4 s after the start did not cover a site that stays absent for longer. Two batches need
different partners, or release 0.4. A ledger therefore seals the image of such a rival only once it has recovered from both other voting sites, and thus knows their batches.
That covers every pair from before the ledger's upgrade. A later pair needs a summit without a current vote log ([K48](k48-two-batches.md)).

**Test.** `tests/simulation/test_inherited_split.py`.

**Cost.** If the ledger has restarted while a site is absent, such a rival's image waits for that site. It is a wait of [K63](k63-absent-partner.md), and an expected failure in the same file.
