# K137: a late batch had `late=false` after a step of the camera's clock

**Found by** an independent tester.

**Symptom.** An image waited 81 s, during which the summit's ledger restarted and the camera's clock stepped back by 120 s. Its batch counted as on time.

**Cause.** Monotonic ages lived only in memory. After the restart, the old readout time was converted with the camera's new offset.

**Fix.** Each ledger stores the monotonic readout time of an image with its manifest, until the image has a batch. After a restart it uses the record if the host's
wall clock and monotonic clock still have the same offset. Otherwise the record gives a minimum age: by the wall clock if the monotonic clock has gone back, as after a reboot,
and else by the monotonic clock. A restarted gateway takes a replayed batch to be at least as old as its commit's latency plus the time since the batch arrived. The batch index
keeps the monotonic arrival times of the last 64 batches for that, and the oldest of them bounds every earlier batch. A reboot only shortens such an age.
Another independent tester then showed that a gateway which was down fetches the batch from a restarted ledger without any age. A sender therefore uses its own
arrival time whenever the camera's clock gives a lower age. Without a sample of that clock, it does so for a batch that is past its deadline.

**Test.** `tests/ledger/test_readout_records.py`, `tests/gateway/test_replayed_age.py`.

**Cost.** One catalog row for each waiting image, in the transaction of its manifest, and under 2 KB in each commit of a batch index. If a host reboots with a clock that has jumped forward, a waiting image is flagged late too early,
because nothing shows which of the two clocks has stepped.

**Remaining.** No monotonic clock spans a reboot of the host that has the batch, and a sender without a sample of the camera's clock states no age below the deadline. For up to 60 s after the gateway's start, a replay can then lack the flag. That is an expected failure in
the second test. The batch file's modification time would cover it, but would give a false flag after a step of the gateway's clock, and the gateway cannot tell which of the two clocks has stepped.

**Closed** by [a later design](../../decisions/delivery-records.md), which replaces this fix.
