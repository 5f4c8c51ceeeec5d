# K357: A new or emptied ledger counted old batches as new commits

**Found by.** An independent tester.

**Symptom.** After the disk of a ledger of `main` was replaced, its `late_commits_total` counted three late images from two hours earlier. The critical
`PolarisBatchesLate` fired for 15 minutes.

**Cause.** A batch counted if its image was open at this ledger. During a refill, the manifests arrive before the batches, and so open old images.

**Fix.** A batch counts only if it was committed after this process started.

**Test.** `tests/client/test_report.py::test_latency_metric_of_an_emptied_ledger_counts_only_new_commits`.

**Cost.** A ledger's metrics omit a batch that was committed while it was down. The ledgers that committed it count it, and the alert rule takes the maximum.
