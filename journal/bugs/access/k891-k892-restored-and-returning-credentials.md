# K891, K892: A returning node's certificate, and a token that the backup lacks

**Found by.** An independent tester.

**Symptom.** K891: a relay that was removed before a rotation of the authority, and added again after it, got its old certificate. K892: after a restore of `deployment/`,
`token revoke` refused the ID of a token that was issued after the backup, so only a rotation of the key could end it.

**Cause.** `init` compared a certificate's subject and key, but not its issuer. A revocation used to repeat the recorded claims.

**Fix.** `init` issues a new certificate to a node whose issuer is not trusted. Any well-formed ID can be revoked, with a warning if the directory has no record of it.

**Tests.** `tests/deployment/test_certificates.py::test_node_that_is_added_again_gets_a_certificate_of_a_trusted_authority` and
`tests/protocol/test_revocations.py::test_token_that_restored_credentials_lack_can_be_revoked`. Both failed first.
