# K262: a wait succeeded at a ledger that was cut off from the loser's

Found by a review, and reproduced in the simulator.

**Symptom.** A coordinator that compares no digests declared an image at one of three summit ledgers. Another camera completed the ID at a ledger
that could not reach the first. The coordinator's wait there returned "saved".

**Cause.** The fix of K177 refuses such a wait only at a ledger that knows the loser, and one ledger sufficed for both requests.

**Fix.** Both requests now need a majority. A declaration with several hosts and without `compares_digests=1` gets its plan once a sibling has
sent the submission back. A wait without it gets a milestone once a sibling lists the manifest, in an inventory that is newer than the wait (K282). The two majorities share a ledger, which
passes the loser on.

**Rejected options.** Refusing the wait while any sibling is silent would stop every camera of release 0.5.0 when one host is dead. Passing
declarations through the relays does not help if a whole host is cut off.

**Tests.** `tests/simulation/test_contention.py::test_loser_that_only_an_unreachable_ledger_knows_is_not_told_saved` and
`tests/node/test_own_files.py::test_ledger_without_its_siblings_serves_only_clients_that_compare_digests`.

**Cost.** With three ledgers, each of these requests takes one more exchange between them. While two of the three are down, clients of release 0.5.0
and HTTP clients without `compares_digests=1` get no milestone, and those with several hosts get no plan. Other clients are not affected.
