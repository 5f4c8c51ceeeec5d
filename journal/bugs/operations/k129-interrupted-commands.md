# K129: A killed administration command could not be repeated

**Found by.** An independent tester.

**Symptom.** Host bundles lacked their keys, and the repeated command refused to run. After a killed `renew`, `init` bundled
a key with the wrong certificate.

**Cause.** Each command recorded its completion first. Writing the bundles began by deleting every key in them. Nothing
compared a key with its certificate.

**Fix.** The record of completion is written last. Only the files of moved or removed nodes are deleted, and a certificate
without its key is issued again.

**Test.** `tests/deployment/test_restored_deployment.py`.

**Cost.** None.
