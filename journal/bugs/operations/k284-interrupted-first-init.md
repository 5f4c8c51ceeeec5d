# K284: A killed first `polaris init` could not be repeated

**Found by.** An independent tester.

**Symptom.** After a kill between the writes of `ca.pem` and `ca.key`, the command could not load the authority's key.

**Cause.** `ca.pem` shows that the authority exists, and was written first, as a rotation requires. K129 had missed this case.

**Fix.** The first authority's key is written before its certificate.

**Test.** `tests/deployment/test_restored_deployment.py::test_first_init_that_is_interrupted_between_the_authoritys_files_can_be_completed`.

**Cost.** None.
