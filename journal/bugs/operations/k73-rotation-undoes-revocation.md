# K73: Rotating the token key readmitted a revoked reader

**Found by.** An independent tester.

**Symptom.** After `deployment/` had been restored from a backup that lacked a revocation, a key rotation made the reader
valid again.

**Cause.** A node verified its stored revocations at each start, against the keys that tokens may have. Only the revocations
in the administrator's directory were signed again.

**Fix.** A node keeps what it has stored without a second check of the signature. `retire-key` keeps the public keys in
`token-keys.retired`, so an emptied node accepts their revocations from its peers. A retired key is still refused for tokens
and on `POST /v1/revocations`.

**Test.** `tests/protocol/test_revocations.py`.

**Cost.** A revocation that somebody made with a leaked key also outlives the rotation.
