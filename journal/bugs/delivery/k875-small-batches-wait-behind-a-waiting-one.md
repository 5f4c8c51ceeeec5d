# K875: one withdrawal made small batches wait behind a paced large one

**Found by** an independent tester. With `egress_mbps`, a withdrawal or a second large batch during a paced transfer delayed the next small batch by 63 to 70 s.

**Cause.** No supplement or large batch could come between fragments, and the stream waited at the oldest fresh batch.

**Fix.** Such a batch is left out of the backlog until the transfer ends. A supplement waits only if its parent is in transit or waits too. A replay pauses, because each skipped batch would leave a gap in the cursor.
In the tester's case, both variants now deliver the small batch to all 20 subscribers in 0.5 s.

**Test.** `test_small_batches_overtake_one_that_waits_for_the_fragments`.
