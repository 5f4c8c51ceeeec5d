# K222: An undelivered candidate of `main` counted as on time

**Found by.** An independent tester.

**Symptom.** In an ocean outage, `base` committed the result of `main` while its own gateway was down. `status` and `report` called it on time.

**Cause.** They used the gateway outages of the site that had computed the batch.

**Fix.** If the recorded link outages leave only one processing site connected to the summit at the commit, that site's gateway outages count.

**Test.** `tests/health/test_delivery_outages.py::test_candidate_of_main_that_base_commits_in_an_ocean_outage_waits_for_a_gateway_of_base`.

**Cost.** None.
