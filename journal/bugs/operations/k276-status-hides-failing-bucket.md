# K276: `status` was healthy while a bucket refused every upload

**Found by.** An independent tester.

**Symptom.** At a site with three ledgers, the first ledger was restarted and the bucket then refused writes. `status` and `doctor` reported no problem.

**Cause.** Only the active replica uploads, so only it sees the error. The tools read the first of the equally informed replicas.

**Fix.** Any replica's `object_store_failing` is reported, and of equally informed replicas the active one speaks for its site.

**Test.** `tests/health/test_model.py::test_failing_upload_that_only_the_active_replica_knows_is_reported`.

**Cost.** None.
