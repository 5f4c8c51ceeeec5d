# K71: A subscriber stayed at a gateway that could not get its batches

**Found by.** An independent tester.

**Symptom.** With the ledger or the gateway of `main` full, a stream had a constant `pending_count` for ever, although `base`
had the batches.

**Cause.** A node with a full disk fetches no backlog. A gateway took the backlog only from its own site, and the client left
only a gateway that was silent or not current.

**Fix.** Advertisements say whether the sender can store batches, and a gateway fetches the backlog from the other site if
none of its ledgers can. A stream reports `is_current` false once the oldest batch that it waits for has not reached the
gateway in 5 s, whatever the cause. Every client then moves as it always has.

**Test.** `tests/publication/test_replication.py::test_gateway_fetches_the_backlog_that_its_full_ledger_cannot_store`,
`tests/gateway/test_priorities.py::test_stream_is_not_current_while_the_gateway_fails_to_fetch_its_batch`.

**Cost.** While no gateway can get a batch, its subscribers change gateways every 5 s.

**Other attempts.** Considered and not built: a progress timeout in the client. It cannot tell a missing batch from a costly
filter or a wait for cutouts, and each move would restart those.
