# K140: A revoked reader could read a gateway's metrics

**Found by.** An independent tester.

**Symptom.** `/metrics` of a gateway answered the revoked certificate.

**Cause.** Only relays and ledgers checked certificates against the revocations.

**Fix.** Gateways use the same middleware.

**Test.** `tests/gateway/test_access.py::test_revoked_reader_gets_no_metrics`.
