# K432, K433: A gateway's certificate expired

**Found by.** An independent tester.

**Symptom.** K432: with both gateways' certificates expired, no subscriber could connect, but `report` counted every image as on time. K433:
with one expired and the other gateway down for 4 s, a starting subscriber exited with the advice to supply the CA.

**Cause.** A gateway counted as serving whenever a worker responded. The client took any certificate error before its first connection for a
wrong CA, and preferred that one permanent error to the other URL's retryable one.

**Fix.** A gateway stops serving, and so records no delivery, when the certificate that it started with, or its authority's, expires. For a client, an expired
certificate is always retryable, and another certificate error is final only if every URL has one.

**Cost.** Streams that were open before the expiry still get batches, which are not recorded, so the report errs toward late. A subscriber with
a wrong CA retries, and names the cause, while one of its URLs is down.

**Test.** `tests/gateway/test_replica.py::test_gateway_with_an_expired_certificate_records_no_delivery` and the two certificate tests of
`tests/client/test_unusable_urls.py`. All three failed first.
