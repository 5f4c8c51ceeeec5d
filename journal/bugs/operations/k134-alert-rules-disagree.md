# K134: Alert rules disagreed with `status`

**Found by.** An independent tester.

**Symptom.** `PolarisLedgerMajorityLost` named the healthy sites, a running gateway suppressed `PolarisSiteDown`, and
`PolarisBatchesLate` fired for on-time batches.

**Cause.** The first rule used the reporting site, the second counted gateways, and the third interpolated between histogram
buckets.

**Fix.** The first two use the scrapes of ledgers and relays. The third uses a counter of late commits.

**Test.** `tests/deployment/alert_rule_cases.yml`.

**Cost.** Prometheus needs the new monitor bundle.
