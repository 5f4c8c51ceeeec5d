# K1041: a request behind a queued supplementary image is not queued (open)

**Found by** an independent tester. During an outage, a second request for an image exited with 75 and the message of a queued one, but never took effect. Release 0.7.0 does the same.

**Cause.** A supplementary image is planned from the committed batches before it, so a ledger records nothing while an earlier one has no batch. Only a running client repeats the request.

**Mitigation.** The timeout now states that the request is not queued and must be repeated. That is no fix.

**Not attempted.** A durable queue needs an order among the requests of all ledgers. Without one, a stale `--supersede` could replace the result of a later one.

**Test.** `tests/references/test_queued_requests.py`, with an expected failure.
