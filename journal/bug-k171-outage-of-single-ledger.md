# K171: A gateway outage lasted until a site's only ledger returned

**Found by.** An independent tester.

**Symptom.** An image that was delivered on time became late when that ledger restarted.

**Cause.** Only a site's own ledgers could end its outage.

**Fix.** During such an outage, a single ledger stores the time every 2 s. If another site saw a gateway return within a gap
of those times, that is the outage's end.

**Test.** `tests/health/test_delivery_outages.py::test_outage_ends_while_the_only_ledger_of_its_site_is_down`.

**Cost.** One catalog write every 2 s while no gateway is up. The gap is kept in memory, so a second restart before any
contact with the other site keeps the late end. If the ocean links were also down during the gap, the other site's gateway
may not have had the batch, and the end is too early.
