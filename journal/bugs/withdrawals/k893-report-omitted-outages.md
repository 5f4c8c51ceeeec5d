# K893: `report` silently omitted outages after a ledger's disk was replaced

**Found by** an independent tester.

**Cause.** A ledger keeps the outages of its site only in its catalog. If the link's other end was down, that was the only record.

**Fix.** The catalog records since when it has existed. `report` warns, and has `outage_log_start_times`, for each site whose oldest log began within the range and over 15 s after the first site's.

**Not done.** The records themselves are not replicated, so they are still lost with the last disk of a site. If every site loses them at once, that looks like a new cluster.

**Test.** `tests/client/test_report.py::test_report_names_the_site_whose_ledger_has_lost_its_outage_records`.
