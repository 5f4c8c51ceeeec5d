# K75: A ticket outlived its retired key, and a download its revocation

**Found by.** An independent tester.

**Symptom.** A ticket that was taken just before `retire-key` opened an endless stream. A revoked reader's download continued
to the last byte.

**Cause.** The ticket key depended only on the node's key. Relays checked a reader only at the start of a request.

**Fix.** The ticket key also depends on the trusted token keys. Relays and ledgers abort the connections of a revoked reader
within 0.5 s. The same mistake let a revoked token finish a search result or a batch, so the gateway checks the token before
each chunk.

**Test.** `tests/protocol/test_revocations.py`: `test_ticket_ends_with_the_key_of_its_token`,
`test_revocation_ends_an_open_download`.
