# K769: `verify` passed after a relay had taken every second copy with it

Found by an independent tester. A lost second copy was reported only from the relay's own record of the loss, which a dead or emptied relay does not have.

**Fix.** The planner keeps the objects that no reachable site holds on two hosts, and that this site should: it has two configured hosts and space, and it has had the copy, or the copy is
over a minute late. `verify` reports their files as missing, and health has `second_copies_missing` while all relays answer. After a ledger's restart or disk loss, the remaining relays'
claims still name the rule of a second copy, so nothing has to be stored.

**Rejected.** An age from the readout time would fail `verify` for every image of a backlog that has just been saved.

**Limit.** A copy that was never made is reported a minute after the ledger's last start.

**Tests.** `test_verification_reports_the_second_copies_of_a_lost_relay` and `test_verification_reports_a_second_copy_only_once_it_is_overdue` in `tests/simulation/test_second_copies.py`.
