# K1011: a relay with a hung disk paused although no sibling could take over

Found by an independent tester, as a regression from the fix of [K767](k767-hung-disk.md). With the disks of all relays of `base` frozen, nothing was saved or published. Release 0.7.0 did both in about 1 s.

**Cause.** The pause stops the whole event loop, and with it the forwarding from memory, which needs no disk.

**Fix.** A relay whose probe is unfinished sends a `DiskQuery` to its siblings, except draining ones. A sibling replies when it has completed a probe that it started after the query.
The relay pauses only once it has a reply, so the last relay of a site never does. Ledgers and gateways pause as before.

**Rejected.** Pausing if a sibling is merely live. Relays on shared storage hang at the same time, and each would rely on the other.

**Cost.** Two new messages, sent only while a probe takes over 2 s. Release 0.7.0 drops them as invalid, so a relay with only such siblings does not pause.
A hung relay that does not pause is named only in its log, and not by `status`.

**Result.** On a busy machine, an image was saved and published in 1 to 2 s with these disks frozen: the only relay of `base`, both of its relays, its relay and its ledger, and the only relay of `main`. K767's case still passes.

**Test.** `test_relay_pauses_only_if_a_sibling_has_a_working_disk` in `tests/node/test_disk_monitor.py`.
