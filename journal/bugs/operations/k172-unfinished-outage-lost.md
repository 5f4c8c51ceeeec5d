# K172: An unfinished gateway outage was lost with its disk

**Found by.** An independent tester.

**Symptom.** A late image counted as on time if the publishing ledger's disk was replaced before the gateways returned.

**Cause.** Inventories carried only finished outages.

**Fix.** An inventory also has the start of an unfinished outage. Each receiver records it, and ends it as K210 describes.

**Test.** `tests/health/test_delivery_outages.py::test_outage_is_recorded_although_its_site_loses_its_disk_before_the_end`.

**Cost.** One optional inventory field. Receivers store the start in their catalogs, so it survives their restart
(`test_latency_includes_an_outage_in_which_the_site_loses_its_disk`).
