# K51: one `reprocess` published supplements in a loop

**Found by** an independent tester.

**Symptom.** With a camera whose `DETECTOR` repeats in each raft, `reprocess` published 45 empty batches in 30 s. Our test of it showed something
worse, which was lead L8: with a reference of one raft, the files of another raft were paired with it.

**Cause.** The proposer paired a supplementary image's files again without their siblings. The repeated header values then looked unique, so the
detectors got other names. The client took that for another ledger's manifest, and asked again. The sealer also treated a file with the headers of
a published one as the same detector, although those headers had already proved ambiguous.

**Fix.** Only the sealer's function pairs a supplementary image, always with the parent's published files. The proposer keeps that pairing unless
the reference changes. Headers that did not name an earlier file do not identify a later one.

**Test.** `test_reprocessing_of_an_unpaired_raft_publishes_one_supplement_without_alerts` in `tests/references/test_cluster_supplements.py`.

**Cost.** None.
