# K830: `report` counted one outage twice, and the cluster's start as outages

**Found by** an independent tester (`operations/report_counts_one_outage_twice`).

**How it showed.** Three blackholes of 10 s gave six outages. Each extra one began 0.02 to 0.07 s after a real one, and lasted about 0.3 s.

**Cause.** After a blackhole, one end accepts a connection that the other has already closed, and its first heartbeat makes the link count as up. A link that flapped at the start
lost its grace period in the same way. Gateways had no grace period, so a ledger that started 2 s before them recorded an outage.

**Fix.** One rule, which the transport's flap damping already has: a link has returned once it has worked for `link_timeout_s`. The report joins outages that are closer than that, which
corrects stored records too. A ledger with a new catalog gives gateways the 30 s that links have.

**Rejected.** Counting a channel as up only after an echo would add a round trip to every reconnection, for the sake of a report.

**Cost.** The downtime includes the gaps, each below `link_timeout_s`.

**Tests.** In `tests/client/test_report.py`: `test_link_that_fails_again_at_once_has_one_outage`, `test_link_that_flaps_while_the_cluster_starts_has_no_outage` and `test_gateways_that_start_just_after_a_new_ledger_have_no_outage`.
