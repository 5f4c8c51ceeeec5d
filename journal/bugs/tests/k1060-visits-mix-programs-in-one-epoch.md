# K1060: a test's public streams were sometimes empty

**Found by** a run of the slow tests on a loaded machine. In `tests/search/test_brute_force.py`, a replay without programs ended with no alerts, and another timed out.

**Cause.** The fixture gave public and private visits the same epoch. A ledger never does that (`ledger/sequences.py`, also in 0.7.0; earlier releases have no programs), so a gateway
classifies an epoch once, by the lowest batch that it holds. The visits commit in the order 57 (public), 52 (private), 56, 62, 18. A gateway that first held
two to four of them took the epoch for private, and hid it from public streams. Searches check each image, so they passed.

**Reproduction.** Stopping the gateway during the first two commits gave exactly the same two failures among the module's 15 tests.

**Wrong guesses.** The restart of the query process (K940) and the shared replays (K689) have no part in it.

**Fix.** Private visits have an epoch of their own. No assertion has changed, and the module passes with the same stop.

**Test.** `test_hidden_epochs_do_not_depend_on_which_visit_a_gateway_stores_first` fails with the old fixture.
