# K369: The cluster was healthy while a processing site could not vote

**Found by.** An independent tester, who attacked K250's fix.

**Symptom.** `credentials/membership/` of `base` became read-only. Images committed with `main`, so `status` and the metrics had no problem. The next ocean outage stopped all alerts.

**Cause.** A ledger's abstention reached only the heartbeats and the reasons of waiting images.

**Fix.** The ledger reports it as its storage error, which gives the critical problem `storage_failing`.

**Test.** `tests/publication/test_evidence_after_loss.py::test_abstaining_ledger_reports_failing_storage`.

**Cost.** None.
