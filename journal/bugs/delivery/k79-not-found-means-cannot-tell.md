# K79: "Not found" stood for "cannot tell"

**Found by.** An independent tester.

**Symptom.** A gateway with a full disk answered 404 for an alert that it had delivered. `fetch`, `status` and `reprocess`
called a saved image unknown, with status 1, while its holders did not answer.

**Cause.** The lookup of an alert skipped the check for missing batches, as did those of a batch and a cutout. The operator's
client preferred one site's "not found" to another's silence.

**Fix.** A gateway answers 404 for an unknown image only if it is current and holds every known batch, and otherwise 503. The
client raises `NotFoundError` only if every site that it asked has answered.

**Test.** `tests/gateway/test_completeness.py::test_cut_off_gateway_does_not_deny_an_image`,
`tests/references/test_cluster_outage_reports.py`.

**Cost.** While a site is down, a mistyped ID gives status 75 instead of 1.
