# K832: the dashboard showed withdrawn alerts as valid

**Found by** an independent tester.

**Cause.** `AlertFeed` ignored the withdrawals of its stream and of the listing at its start. The page ignored `ImageHealth.is_withdrawn`. The focused card and an open dialog kept their own copies of an alert.

**Fix.** The feed drops a withdrawn image, whether its stream, a gateway or the ledgers name it. The snapshot lists those images for the focused card and the dialog.
The chart, the latency figure, the details and `polaris status` say "withdrawn". The on-time share still counts the delivery, which did happen.

**Test.** `tests/health/test_outdated_states.py::test_withdrawn_alerts_are_not_shown_as_valid`, which includes a restart of the dashboard.
