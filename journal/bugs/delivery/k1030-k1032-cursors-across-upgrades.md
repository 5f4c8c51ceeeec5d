# K1030, K1031, K1032, K1061: cursors across an upgrade or a clock step

**Found by** an independent tester of the fix for [K787](k787-stored-cursor-expires.md). Each needs over 128 epochs.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K1030 | An upgraded gateway restarted while a gateway of 0.7.0 was unreachable, and issued version 3. That gateway later answered 400, and the subscriber exited. | A peer that had sent no status since the start counted as upgraded. | It counts as old unless the file `peers-upgraded` exists. A gateway creates that when all peers have reported version 3, or when its store is empty, and removes it when one reports version 2. |
| K1031 | A cursor that K787 had hit under 0.7.0 stayed refused after the upgrade. | `publications` had no rows for the batches that 0.7.0 had indexed. | A start adds them if that table has fewer rows than `batches`. |
| K1032 | A cursor issued while the gateway's clock was 10 minutes ahead was refused for good. | Its quiet time was in the future, so no snapshot omitted the later batches. | The time that the sites' clocks confirm limits the quiet time. |

**Wrong guess.** A first fix for K1032 limited the quiet time by the newest publication time. It passed the case, but a public cursor would have shown the minute of the last private batch.

**Costs.** The first start after the upgrade reads every index row (0.7 s for 20,000 batches on a busy machine; an interrupted start resumes), and each start counts the rows of both tables. An upgraded gateway issues version 2 until every configured gateway has reported.

**Open.** K1061 shows only in a unit test, with 40 epochs. The tester's sequence with 20 resumed on a mixed cluster in 4 of 4 runs, which is unexplained. A cursor of version 2 has no quiet time, and its newest listed batch is too early a substitute if the subscriber's last batches were in
over 16 sketched epochs. It is refused once over 16 of those grow again. A search over the times in between would need one decoding for every 32 batches, and was not attempted.
An upgraded issuer could instead list the recent epochs, and carry the quiet time as a listed epoch without counters. That would not help the cursors that 0.7.0 issues.

K1030 remains, by reading, for a gateway with an empty disk that has never reached the gateway of 0.7.0.

**Tests.** `tests/gateway/test_cursor_upgrade.py`, with an expected failure for K1061.
