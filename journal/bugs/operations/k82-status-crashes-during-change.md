# K82: Tools crashed while configurations differed

**Found by.** An independent tester.

**Symptom.** `status` and `doctor` raised KeyError during a drain or after a link was added. `verify` printed a traceback
when a site failed.

**Cause.** Names in a ledger's status were looked up in the operator's configuration. `verify` cancelled requests without
awaiting them.

**Fix.** Unknown nodes and links need no lookup, and the cancelled requests are awaited.

**Test.** `tests/health/test_model.py` and `tests/client/test_site_verification.py`.

**Cost.** None.
