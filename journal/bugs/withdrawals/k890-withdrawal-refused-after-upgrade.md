# K890: withdrawals stayed refused after an upgrade

**Found by** an independent tester, in a rolling upgrade from 0.6.0 with three summit ledgers.

**Cause.** `has_old_peer` used each peer's last advertisement for ever. A replica that is passive after its upgrade sends no other to the other sites.

**Fix.** An advertisement counts for 15 s. A node of 0.6.0 that is silent cannot decode a withdrawal when it returns (K626). Among gateways it counts without limit, because it concerns cursors.

**Test.** `tests/references/test_simulated_withdrawals.py::test_ledger_of_release_0_6_stops_counting_when_it_no_longer_advertises`.
