# K777, K778: Revocations that no node received

**Found by.** Independent testers.

**Symptom.** K777: a token or reader with 64 long program names could not be revoked, because gateways refused the body. K778: after a revocation that no gateway had accepted,
`token list` said "revoked", and the token kept working.

**Cause.** A revocation repeated all of the token's claims. It went only to gateways, only gateways started an exchange, and the list read the local record.

**Fix.** A revocation states only the ID. It goes to every node, and ledgers spread it too, so any one reachable node is enough. The credentials directory records which nodes have confirmed
it. `token list` sends it again to the others, and says `revocation pending` while a node that accepts the credential has not confirmed it.

**Rejected.** A route that lists a node's revocations. Sending one again is idempotent, gives the same answer, and also repairs.

**Cost.** While a revocation is pending, `token list` waits up to 5 s for a silent node. The first call after the upgrade sends every earlier revocation once.

**Tests.** `tests/protocol/test_revocations.py::test_revocation_has_the_same_size_for_every_token`, which failed first, and
`tests/deployment/test_credential_procedures.py::test_revocation_is_pending_until_each_node_has_it_and_needs_no_gateway`.
