# K331: an upload that only one summit host knew was reported as saved by the other two

**Found by** a review of [K282](k282-wait-at-a-resumed-ledger.md), and reproduced on real processes.

**Symptom.** A saved image had an abandoned file. An HTTP client without `compares_digests=1` uploaded that file with its old ticket while only one summit host
was up, and got 204. That host failed, the other two returned, and the client's wait returned "saved". No running node had the file.

**Cause.** Such a client's declaration and wait needed two of the three ledgers, but its upload needed only one.

**Fix.** Its tickets require that most ledgers record the upload. A repeated declaration whose plan lists a stored file acknowledges an upload too, so it needs a responsive sibling with the image's manifests.

**Limit.** The Python client of release 0.5.0 uploads through streams, which no ledger confirms. Only the rule for declarations covers it, from the time at which the siblings are seen as silent.

**Tests.** `tests/node/test_own_files.py::test_abandoned_file_that_only_one_summit_host_knows_is_not_acknowledged`, and `tests/node/test_upload_confirmations.py`.

**Cost.** While two of three summit ledgers are absent, such uploads get 503, like the waits that follow them. A ticket has one more field, which release 0.5.0 ignores.
