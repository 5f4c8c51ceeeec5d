# K775: A replaced or removed node's certificate still read private images

**Found by.** An independent tester.

**Symptom.** After `hosts replace`, by whose procedure no other node restarts, the ledgers of the other sites answered the old host's certificate
with private manifests and listings. After a node's table was deleted from the configuration, every ledger did.

**Cause.** A node learned only the generations of the nodes whose messages it received. A name without a table had generation 0, which every certificate meets.

**Fix.** The exchange of revocations also carries the generations, and ledgers now start that exchange too: with their own site and the other ledgers every 5 s, and at
once when they learn something. Generations are not signed, so a gateway's are ignored: an edge host could otherwise stop a ledger by calling it replaced. A node's certificate
whose name the configuration lacks gets 403.

**Rejected.** `hosts replace` could send the generations itself. That would stop a working host before its successor is installed, so the command says that the replacement is pending.

**Cost.** Two small messages every 5 s for each pair of ledgers, and for each ledger and node of its site. A new relay's requests to a ledger are refused until that ledger has the new configuration.

**Tests.** `test_replacement_reaches_every_node_and_no_gateway_can_claim_one` and `test_certificate_of_a_removed_node_is_refused` in `tests/protocol/test_revocations.py`. Both failed first.
Without the immediate query, the first needed three periods.
