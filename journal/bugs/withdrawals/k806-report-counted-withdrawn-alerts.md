# K806: `report` counted withdrawn alerts and their replacements

**Found by** an independent tester: one superseded image with one alert gave `alert_count=2`.

**Cause.** `compute_timeliness` summed every batch.

**Fix.** It takes the withdrawals from the listing that supplies the batches. `alert_count` has the alerts that stand, and `withdrawn_alert_count` the others. The dashboard uses the same function.

**Test.** `tests/client/test_report.py::test_withdrawn_alerts_are_counted_apart`.

**"Images held"** counted supplementary images, which have no files. A ledger now records them in a set, and `polaris status` and the dashboard subtract it (`tests/health/test_image_counts.py`).
`image_count` and `held_count` keep their meaning, because health compares them between sites, which may run different releases. Supplementary images that 0.7.0 stored still count until a catalog is rebuilt.

**An outdated check.** The testers' checker of mixed load expects `alert_count` to be the sum of all batches, which is this bug. Its replacement in `check_final_reports` is as exact:

```diff
-"alert_count": sum(b["alert_count"] for b in self.batches.values())
+"alert_count": sum(b["alert_count"] for b in self.batches.values() if b["image_id"] not in list_withdrawn_ids(self.batches.values()))
```

Two runs of 150 s, with one and with three ledgers a site, failed only that check, and pass with the replacement.
