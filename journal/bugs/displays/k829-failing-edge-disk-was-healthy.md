# K829: an edge gateway that could not store batches was healthy

**Found by** an independent tester (`operations/failing_edge_disk_is_healthy`).

**Cause.** A gateway reports `is_writable` in its advertisements to ledgers, and no ledger hears an edge gateway.

**Fix.** The gateway's workers get the flag with their state. An edge gateway's `/healthz` and metrics report it, and the health model makes it `storage_failing`.

**Tests.** `tests/end_to_end/test_edge_site.py`, and `tests/health/test_model.py::test_edge_gateway_that_cannot_store_batches_is_critical`. The case passes.
