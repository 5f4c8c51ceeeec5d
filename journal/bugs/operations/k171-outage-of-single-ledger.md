# K171: A gateway outage lasted until a site's only ledger returned

**Found by.** An independent tester.

**Symptom.** An image that was delivered on time became late when that ledger restarted.

**Cause.** Only a site's own ledgers could end its outage.

**Fix.** That of K211. At first, a single ledger stored the time every 2 s during such an outage, and used another site's end of an outage
that lay in a gap of those times. That failed with three ledgers, and after a second restart.

**Test.** `tests/health/test_delivery_outages.py::test_latency_ends_when_a_gateway_gets_the_batch_from_the_other_site`.

**Failed attempt.** The first version accepted the time of any site. A review showed that a gateway behind an ocean outage then
made a late image on time. That case has a test
(`test_gateway_behind_an_ocean_outage_does_not_end_the_latency`).
