# K67: A gateway was current before it knew what it had missed

**Found by.** An independent tester.

**Symptom.** After an ocean outage or a pause, and while its disk hung, a gateway reported `is_current`. `subscribe
--no-follow` exited with status 0 without the missed batches, and searches omitted them without a warning. A gateway that had
just been emptied did the same (the first part of L10).

**Cause.** "Current" meant contact. A heartbeat of any kind made a ledger current before it had read the other site's set of
batches, and a ledger advertised only what it held. An advertisement without a set, meant for the gateway's previous process,
counted too. The workers counted missed updates instead of time, and the supervisor kept sending updates while the store's
thread hung.

**Fix.** Current now means recent evidence. The evidence is an advertisement between two voting sites whose set the receiver
has reconstructed. Each node passes it on with its age and with the batches that it has yet to fetch. It expires after 1.5
link timeouts, or at once when contact is lost. The workers get the expiry time, so a paused or blocked process needs to do
nothing to stop being current. The watchdog now covers the batch store.

The transport's estimate of a peer's clock has a window of 20 s, so after a longer pause the messages in a socket look new.
Advertisements therefore echo the receiver's clock. The new fields have defaults, with which an advertisement of release
0.5.0 is evidence of age 0.

**Test.** `tests/publication/test_replication.py`, from
`test_gateway_is_current_after_an_outage_only_when_it_knows_the_missed_batches` on;
`tests/gateway/test_priorities.py::test_state_of_before_a_pause_is_not_current`;
`tests/gateway/test_completeness.py::test_gateway_with_a_blocked_disk_is_not_current_and_exits`.

**Cost.** An advertisement is about 90 bytes longer. A gateway that is overloaded for seconds is not current meanwhile. A
query at a gateway that is not current waits for 2 s. An answer can still lack the batches of the last 3 s.

**Other attempts.** Considered and not built: evidence from after each request, which would add up to a second to every
search. A gateway passes on only what ledgers report, and a voter only what other sites hold, because a batch that no node
has would otherwise circulate and block searches for ever.
