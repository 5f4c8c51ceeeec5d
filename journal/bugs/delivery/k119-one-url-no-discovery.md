# K119: With one URL, single requests never tried another gateway

**Found by.** An independent tester.

**Symptom.** In an ocean outage, `fetch --batch` denied a batch that `subscribe` had delivered with the same URL.

**Cause.** Only the heartbeats of a stream added gateways. The denial itself was K79.

**Fix.** After a retryable failure, the client asks for the gateway's status and tries the gateways that it names.

**Test.** `tests/client/test_subscriber.py::test_single_request_discovers_the_gateway_that_has_the_batch`.
