# K171: A gateway outage lasted until a site's only ledger returned

**Found by.** An independent tester.

**Symptom.** An image that was delivered on time became late when that ledger restarted.

**Cause.** Only a site's own ledgers could end its outage.

**Fix.** During such an outage, a single ledger stores the time every 2 s. If another site saw a gateway return within a gap
of those times, that is the outage's end.

**Test.** `tests/health/test_delivery_outages.py::test_outage_ends_while_the_only_ledger_of_its_site_is_down`.

**Cost.** One catalog write every 2 s while no gateway is up. The gap is kept in memory, so a second restart before any
contact with the other site keeps the late end. The end is too early for a batch that had not yet reached the other,
reachable site when the ledger stopped.

**Failed attempt.** The first version accepted the time of any site. A review showed that a gateway behind an ocean outage then
made a late image on time. The ledger now stores the reachable sites with each time, and accepts only those
(`test_gateway_behind_an_ocean_outage_does_not_end_the_latency`).
