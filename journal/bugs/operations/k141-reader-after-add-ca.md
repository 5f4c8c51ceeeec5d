# K141: A reader who was added after `add-ca` was refused

**Found by.** An independent tester.

**Symptom.** Nodes that had not restarted yet rejected the certificate.

**Cause.** The new authority signed at once, before any node trusted it.

**Fix.** Its key waits in `ca-next.private` until the first `renew`.

**Test.** `tests/deployment/test_certificates.py`.

**Cost.** None.
