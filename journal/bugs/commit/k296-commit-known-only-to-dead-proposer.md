# K296: a gateway was current while only a dead proposer knew a commit

**Found by** a review of [K250](k250-emptied-site-counts-as-evidence.md), and reproduced in the simulator.

**Symptom.** `base` committed a batch, served it, and failed before its notices arrived. The gateway of `main` stayed current without that batch for 11 s, until `main` had
finished the ballot. After a restart of the summit, that lasted until `base` returned.

**Cause.** The summit is in every quorum, but only the proposer knows that a ballot has won. The summit advertised only the batches that it knew to be committed.

**Fix.** A ledger reports each undecided value that it has accepted from the third site together with its lost batches. Its advertisement is then evidence only for a receiver that knows those batches.
An independent tester showed that the active ledger may have missed the ballot, so siblings now send it their accepted values too.

**Test.** `tests/publication/test_evidence_after_loss.py::test_gateway_is_not_current_while_only_a_dead_proposer_knows_a_commit`, and `test_active_ledger_reports_a_value_that_only_its_siblings_have_accepted`.

**Cost.** If the proposer's site fails between an acceptance and its notice, searches at the other site have a warning until the image is decided.

## With three ledgers at the proposer's site

The siblings of a dead proposer did not report its values, because they came from their own site. With the summit absent, the other site's gateway stayed current without the batch.
A ledger now remembers which incarnations of its site it has accepted a value from, and reports the value once one of them is not live. Reporting every sibling's value would have ended all evidence under load.
Until the failure is detected and the last evidence has expired, the gateway is still current. The test is `test_siblings_of_a_failed_proposer_make_no_gateway_current_without_its_batch`.
