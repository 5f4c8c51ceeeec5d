# K210: A gateway outage was forgotten behind an ocean outage

**Found by.** An independent tester.

**Symptom.** A late image counted as on time after the ledger disk of `base` had been replaced during the outage.

**Cause.** The fix of K172 read an inventory without an unfinished outage as its end, and a site that had no outage of its own
then discarded the start. A ledger that has just started knows of no outage yet.

**Fix.** Another site's unfinished outage is an ordinary open record. It ends only when that site reports contact with a gateway.
This replaces the separate table of start times.

**Test.** `tests/health/test_delivery_outages.py`: `test_latency_includes_an_outage_whose_site_loses_its_disk_behind_an_ocean_outage` and
`test_batch_stays_undelivered_after_its_site_loses_its_disk`.

**Cost.** One optional inventory field, which release 0.5.0 ignores.
