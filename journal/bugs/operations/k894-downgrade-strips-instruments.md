# K894: A site that has run 0.6.0 for a while loses the instruments of manifests (open)

**Found by.** An independent tester, who downgraded `main` to 0.6.0 and upgraded it to 0.7.0 again, without a fault.

**How it showed.** An image that arrived in between had no instrument at either gateway, so `alerts --instrument` omitted it. After references of two instruments were added in between,
4 of 4 new images were subtracted from the other instrument's reference. `status` was healthy, and `verify` passed.

**Cause.** Release 0.6.0 drops the fields of an `Exposure` that it does not know, and stores or commits the result. Later releases keep the first manifest and the first batch of a sequence number,
and `verify` compares only sizes and batch digests.

**Not fixed.** No fix was attempted. A running cluster is now upgraded only from 0.7.0, which keeps those fields, but data that such a downgrade has left stays wrong.
A repair would have to compare manifests with the summit's, and to replace those of committed batches.

**Test.** The expected failure `test_manifest_regains_the_instrument_that_release_0_6_dropped` in `tests/ledger/test_manifest_index.py` shows the cause. It runs no process of 0.6.0.
