# K169: `verify` passed although two sites lacked a batch

**Found by.** An independent tester.

**Symptom.** After `reprocess` in an ocean outage, `verify` exited with status 0.

**Cause.** Sites were compared by the bytes of each object. A supplementary image has none.

**Fix.** A batch that any site lists is `missing` at a site that does not. That site is listed again after its verification,
so a batch that has arrived meanwhile is no gap.

**Test.** `tests/client/test_verification.py::test_verify_reports_a_batch_that_only_other_sites_list`.

**Cost.** A second listing of each site that lacked a batch in the first.
