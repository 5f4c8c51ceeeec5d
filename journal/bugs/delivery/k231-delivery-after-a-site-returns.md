# K231: A delivery by a site that had just returned went unrecorded

**Found by.** An independent tester.

**Symptom.** `main` published without a gateway and died. `base` returned and delivered the batch in time. `report` called it undelivered, and later late.

**Cause.** The fix of K211 recorded a delivery only at the end of an outage, and a ledger that starts beside its gateway has none.

**Fix.** While the other processing site is unreachable, a ledger with a gateway records that site's newer batches as an outage without duration.

**Test.** `tests/health/test_delivery_outages.py::test_latency_ends_at_a_site_that_was_down_during_the_outage`.

**Cost.** One index query for each batch during such an outage.
