# K320: a summit forgot an accepted value, and a gateway was current without its batch

**Found by** a review of [K296](k296-commit-known-only-to-dead-proposer.md), and reproduced in the simulator.

**Symptom.** `base` committed a batch, served it, and failed before its notices arrived. The summit then lost its data directory, or restarted after a ballot
of `main` had replaced the acceptance. The gateway of `main` was current without that batch, so a search omitted it without a warning.

**Cause.** The batch record of [K250](k250-emptied-site-counts-as-evidence.md) listed only batches whose commit the ledger had learned. Acceptances were in the registers and in memory.

**Fix.** The record lists each value before the ledger accepts it in a ballot with a partner. After a start, each recorded value counts as a lost batch until its image has a batch, or the ledger has recovered.
This write replaces the one after the commit. The record is new in release 0.6, and one in the earlier format counts as absent.

**Test.** `tests/publication/test_evidence_after_loss.py::test_summit_that_forgets_an_accepted_value_makes_no_gateway_current`.

**Cost.** The record's two syncs now precede the acceptance. If a ledger restarts with an undecided acceptance while a site is absent, searches can have a warning until that image is decided.
