# Revocable readers and the token key's rotation

All readers shared one certificate, which only a new authority could revoke, and no command replaced the key that signs tokens.

## Readers

| Option | Outcome |
| --- | --- |
| A certificate revocation list in the bundles | Every revocation would need a restart of each node, and OpenSSL refuses all clients once a list expires. |
| Revoke a serial number | A renewal gives a reader a second valid certificate, so the operator would have to track them all. |
| Revoke the name, through the existing set of revoked tokens | Chosen. A reader's token ID is a hash of the certificate's name, so one signed record ends both. Relays joined the set's replication. |

The price is that a revoked name cannot be issued again.

## The token key

Two steps, as first planned, are too few: a token of the new key would reach a gateway that does not trust it yet. The key is
therefore trusted first, used second, and the old one retired third. The ingest journal's file name is a hash of
`token-signing.pub`. Replacing that file would have hidden the journal from the camera, so it stays, and `token-keys.pem` overrides it.
Revocations are signed too. They are signed again with the new key and go into the host bundles, or retiring the old key would have
readmitted every revoked reader.
