# K776: A leaked token key revoked its successor

**Found by.** A review, and reproduced by an independent tester.

**Symptom.** During a rotation, the holder of the old key posted a revocation of the new key's ID. Every new token got 401, and after `retire-key` no gateway started.

**Cause.** The signature of any trusted key was the whole authorization, and the set of revocations only grows. The same key could revoke any reader whose name was known.

**Fix.** The route requires the admin certificate. That alone would leave a stored revocation in force, so a trusted key's revocation now counts only if no key of its own age or older
signed it. Each node applies that when it loads, receives or merges a revocation, so one that was accepted before the node knew the new key ends with the next bundle.

**Cost.** A program that posted revocations needs the admin certificate.

**Tests.** `tests/protocol/test_revocations.py::test_key_cannot_revoke_its_successor_or_itself`, which failed first, and `tests/gateway/test_access.py::test_token_key_alone_revokes_nothing`.
