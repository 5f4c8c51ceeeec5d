# K291: `PolarisPublicationStalled` fired throughout an ocean outage

**Found by.** An independent tester.

**Symptom.** `main` was cut off with the manifest of an image, which `base` published on time. The critical alert fired, while `status` had no such problem.

**Cause.** `status` ignores that report from a site that is cut off from the summit. The alert rule took the maximum over all sites.

**Fix.** While Prometheus scrapes a summit ledger, the rule ignores the reports of other sites that are in a partition.

**Test.** The last case of `tests/deployment/alert_rule_cases.yml`.

**Cost.** None.
