# K806: `report` counted withdrawn alerts and their replacements

**Found by** an independent tester: one superseded image with one alert gave `alert_count=2`.

**Cause.** `compute_timeliness` summed every batch.

**Fix.** It takes the withdrawals from the listing that supplies the batches. `alert_count` has the alerts that stand, and `withdrawn_alert_count` the others. The dashboard uses the same function.

**Test.** `tests/client/test_report.py::test_withdrawn_alerts_are_counted_apart`.

**"Images held"** counted supplementary images, which have no files. A ledger now records them in a set, and `polaris status` and the dashboard subtract it (`tests/health/test_image_counts.py`).
`image_count` and `held_count` keep their meaning, because health compares them between sites, which may run different releases. Supplementary images that 0.7.0 stored still count until a catalog is rebuilt.
