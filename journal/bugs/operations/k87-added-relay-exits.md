# K87: A new relay with the name of a removed one exited

**Found by.** An independent tester.

**Symptom.** The relay said that it had been replaced.

**Cause.** Its new table had generation 0, and the cluster remembered a higher one for the name.

**Fix.** `polaris init` takes the generation from the certificate that the removed node left in `credentials/`, as for K121.

**Test.** `tests/deployment/test_restored_deployment.py`.

**Cost.** None.
