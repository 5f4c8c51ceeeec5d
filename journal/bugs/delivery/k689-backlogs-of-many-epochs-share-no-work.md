# K689: backlogs of many epochs shared no work

**Symptom.** On 60 machines, a burst of 100 batches a second for 20 s kept every gateway at 7.4 of 8 cores for another 80 s. Some subscribers got its batches 60 to 105 s late.

**Cause.** [K605](k605-lagging-streams-collapse-a-gateway.md) cut backlogs into spans of 64 sequence numbers, and its benchmark had one epoch. Sites of eight relays draw from about 40 at once, so a span
covered 25 s of the burst. Each stream needed another part of it, no two rounds were equal, and the high epochs came last. We reproduced that on one machine; the 60 machines gave no profile of it.

**A fix that was reverted (6821c046).** A span is an aligned block of the intervals in which batches arrived, so it has payloads that current streams have encoded. Of the lagging cohorts, the oldest goes first, and merges with the
others as it reaches them. A backlog of one round precedes them all. The shared cache has 512 MiB instead of 128, which held about 2 s of a burst.

`fanout.py small-burst --epochs 40`, with socket buffers of 16 kB so that the stopped subscribers block. One run each on a busy machine; we did not measure the changes separately.

| Case | Longest delay, before and after | Gateway core-seconds |
| --- | --- | --- |
| 900 subscribers, one worker, stopped for 10 s; with the old cache size | 58 s, 29 s | 59, 32 |
| 1,000 subscribers, two workers, stopped for 12 s, paced | 54 s, 26 s | 96, 46 |

The longest delays that remain are presumably of batches that have passed a short deadline, and go through the replay. The others took about 15 s in the first case.

**A second fault.** Unpaced writes renewed the pacer's debt without a limit, so at 290 MB/s against an `egress_mbps` of 1,900 no fragment could go. They now take at most half of the time.

**Not explained.** Before the burst, unfiltered streams at five of 14 hosts got one large batch 21 to 121 s after the first subscriber. Every host had a tail of 7 to 10 s for it, which suggests one bad gateway or link.

**Why it was reverted.** The next run on 60 machines had it, and was worse. In every 100 s before the burst, the last subscriber's p99 was 1.8 to 2.7 times as long, while the first subscriber's was about the same. The gateways
stayed saturated for 250 s after the burst instead of 80, and its batches took up to 350 s instead of 126. That is one run against one on other machines, and the pacer's fix came with it, so it is no proof. The first run's
gateways had lost more time to their hypervisor, though. A guess: with the oldest cohort always first, a few chronically slow streams take the whole share of the lagging ones.
The pacer's fix stays. That combination has not run on separate machines.

In the burst, 40% of a worker's samples were in `encode_payloads`, 12% in planning and 9% in TLS. At 22 batches a second a gateway already uses 3 of its 8 cores, so 100 a second need more than it has, whatever the order.

Tests of that time: `test_lagging_streams_of_many_epochs_get_the_oldest_batches_first_and_merge` and `test_unpaced_bytes_above_the_rate_leave_half_of_it_to_fragments`.

## The fix

[Backlogs now advance in the order of arrival](../../decisions/arrival-order.md), and groups share their replays. An independent tester's case has four workers, a burst of 4.5 times the rate,
an outage of 10 s and throttled readers. On 0.7.0, a delivery of the backlog cost 1.4 to 1.6 times a current one, and 2,085 of 3,570 streams still lagged after 90 s.

| Run on six cores of a shared machine | µs a delivery: current | Backlog | Catch-up, s | A work-conserving server, s |
| --- | --- | --- | --- | --- |
| 3,474 streams | 15.8 | 4.3 | 12 | 19 |
| 3,570 | 15.5 | 3.6 | 6 | 23 |
| 3,570 | 15.8 | 4.3 | 16 | 25 |
| 3,570 (`--full`) | 16.5 | 3.7 | 18 | 25 |

Every stream got every batch once. The late large batch before the burst, and K500, were not reproduced. Two mechanisms that could explain the first are gone: a large batch waited for all later ones of
lower epochs, and [K875](k875-small-batches-wait-behind-a-waiting-one.md).

Tests: `tests/gateway/test_backlogs.py`, and `test_lagging_streams_of_many_epochs_get_the_oldest_batches_first_and_merge`.
