# K258: One of two new ledgers waited for the third

**Found by.** A review that repeated the script of K86, which failed in four of seven runs.

**Symptom.** With two of three new hosts running, a waiting image got no batch.

**Cause.** A ledger stops joining when a sibling replies that it is joining too. The first to get that reply then answered as a member, so the
other kept waiting for both siblings.

**Fix.** The first keeps giving that reply to the same sibling process. That equals a delayed reply from the time when both were joining.

**Test.** `tests/publication/test_outage_restarts.py::test_both_of_two_replacements_join_if_only_one_request_finds_the_other_joining`.

**Cost.** None.
