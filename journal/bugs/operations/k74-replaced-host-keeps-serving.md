# K74: A replaced or emptied gateway accepted revoked tokens

**Found by.** An independent tester.

**Symptom.** When the only host of a site returned after its replacement, its gateway and ledger kept running, and the
gateway served a revoked token. A gateway whose site was emptied and cut off forgot its revocations.

**Cause.** A node learned of its replacement only from a peer that it dialed, and nobody dials a replaced address. Gateways
and ledgers have peers only at their own site, and a relay may dial nobody. Revocations were stored only in the data
directory.

**Fix.** Every 2 s, a node probes one of the silent peers that it does not dial. A replacement notice lists the generations
of the whole site, and the host's other nodes read them from the shared membership records. Those records also hold a second
copy of each node's revocations.

**Test.** `tests/transport/test_replaced_peers.py::test_nodes_of_a_replaced_host_exit_although_none_dials_an_informed_peer`,
`tests/protocol/test_revocations.py::test_emptied_node_keeps_its_revocations_without_a_peer`.

**Cost.** One connection attempt every 2 s while a peer is down. A peer of release 0.5.0 answers a probe, and logs a warning.
A host from which no node reaches a current peer still cannot learn anything, like any gateway in a partition.

**Other attempts.** Considered and not built: exiting when another node with the same `host` has been replaced. The nodes of
a local cluster share one host, and are replaced singly.
