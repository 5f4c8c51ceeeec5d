# K143: a vote log stayed complete across a downgrade

**Found by** an independent tester, who reviewed the [vote log](k48-two-batches.md).

**Symptom.** A summit ledger ran release 0.5.0 for a while and was upgraded again. After a later disk loss, an ID from that time got a second batch.

**Cause.** The log still counted as complete, although the earlier release had voted without it.

**Fix.** Release 0.5.0 zeroes the start of `registers.dat` with each vote. This release writes a marker there, and clears the log if it finds zeros. Making the earlier release
refuse to start was rejected: it would have needed a false generation, which the host's other nodes would spread.

**Test.** `test_vote_of_release_0_5_after_a_downgrade_invalidates_the_log_once` in `tests/publication/test_vote_log.py`.

**Cost.** A data directory that is rolled back to before the upgrade also clears the log, so the ledger waits once for both sites.

**Remaining.** If the disk is lost between the last vote of 0.5.0 and the second upgrade, the state is that of a rolled-back log. The manual says to delete the log before a downgrade.
