# K126: one oversized message dropped the rest of a ledger's step

**Found by** an independent tester, as a part of lead L8.

**Symptom.** While an accept exceeded the message size (K61), each attempt also discarded the votes and heartbeats that followed it in the same step.

**Cause.** The error of one send ended the loop over the step's messages.

**Fix.** The ledger logs the error and sends the other messages.

**Test.** `test_oversized_message_does_not_drop_the_other_messages_of_a_ledger_step` in `tests/node/test_failure_isolation.py`.

**Cost.** None.
