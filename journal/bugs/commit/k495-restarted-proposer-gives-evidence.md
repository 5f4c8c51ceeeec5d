# K495: A restarted proposer gave evidence before it had its own batch again

**Found by.** Aligning the heartbeats of ledgers. That changed the simulator's random stream, and four tests of `test_evidence_after_loss.py` failed.

**Symptom.** `base` published a batch and crashed before it had synced it. After the restart, the gateway of `main` was current without that batch until `base` had committed the
accepted value again: 0.15 s in the tests, and without limit while the summit's votes were withheld.

**Cause.** `BatchRecord.find_unreported_batches` left out the values that the ledger's own site had proposed, because a proposer knows its commits. A later process does not.
The tests had passed only because the simulated crash happened to store the batch.

**Wrong guess.** That the changed heartbeat times had made the tests too strict. A trace showed that no ledger held the batch while the gateway was current.

**Fix.** An own proposal that an earlier process accepted counts as unreported until it has a batch.

**Test.** `test_proposer_that_crashed_before_it_stored_its_batch_makes_no_gateway_current`, which fails without the fix.
