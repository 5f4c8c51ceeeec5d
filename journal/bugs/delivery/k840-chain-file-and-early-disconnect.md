# K840: A chain that ends with its key, and a search client that disconnects

**Found by.** An independent tester.

**Symptom.** A `chain_file` that ended with the key or a comment was refused as incomplete. A client that closed its connection during a search left a traceback in the gateway's log.

**Cause.** The test for truncation required the file to end with a certificate. The error boundary recognized a disconnection only once the transport was gone, and not while it was closing.

**Fix.** A file is truncated if a line outside its complete PEM blocks starts like one. A closing transport counts as disconnected.

**Tests.** `tests/gateway/test_public_certificate.py::test_chain_may_end_with_a_comment_or_its_key` and `tests/runtime/test_http_errors.py`, which failed first. On a real gateway,
42 requests that were aborted at several delays showed nothing, and the same requests with an orderly close left tracebacks before the fix and none after it.
