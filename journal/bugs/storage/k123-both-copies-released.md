# K123: two active ledgers released both of a site's copies (lead L4)

Found by a review. In the simulator, two ledgers moved one file for two manifests, and the site was left without it.

**Cause.** A relay obeys the release of its latest query. Two relays got the queries in opposite order, and the manifests ranked
the relays differently, so each deleted the copy that the other ledger relied on.

**Fix.** The ranking belongs to the file (K38). Before the verifying query, the holders must store every manifest that lists the
file, and a ledger that lacks one of the holders' manifests releases nothing. Whichever query a relay gets second therefore
reveals the other ledger's manifest.

**Test.** `tests/simulation/test_shared_files.py::test_two_active_ledgers_with_different_manifests_keep_a_copy`.

**Cost.** No moved file or second copy is released while a ledger is reading manifests back from its relays.
