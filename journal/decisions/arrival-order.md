# Backlogs advance in the order of arrival

## Problem

After a burst, a gateway's lagging streams cost more than current ones and did not catch up ([K689](../bugs/delivery/k689-backlogs-of-many-epochs-share-no-work.md)).
A profile on one machine gave five causes:

1. Rounds followed sequence numbers. With 40 epochs, cursors rarely became equal: cohorts rose from 2 to 148, and planning from 1% to 15% of a worker's time.
2. One late batch started a replay for each group, after which each had its own cursor: 340 cohorts for 615 groups.
3. A large batch in the highest epoch waited for every lower number, also for later arrivals.
4. A burst overflowed the batch cache, and workers reloaded up to 76 batches a second.
5. Replays ran one group at a time, at about 1,400 deliveries a second.

## Design

- The main process numbers the arrivals, including late ones and those that a busy worker's queue drops. Each worker logs them for 10 minutes, and at most 131,072.
- A backlog advances by *spans* of up to 64 logged batches. The oldest lagging cohort goes first, and so merges with the others.
- A span keeps or loses its priority as a whole, 3 s before the median of its deadlines. No replay starts during a long fresh backlog.
- A replay *job* plans and loads one round for all groups that continue with the same batch, and they move on together. A costly selector, and a token with over 16 groups, get their own job.
- Spans are cut from what a principal may see, and the log is shortened by time. A count of all batches would have revealed hidden ones through the order.

## What each change gains

A prototype on two workers, one run each on a shared machine whose speed varied twofold. The figures are µs of CPU time for a delivery after the burst, and the time to catch up.

| Cumulative changes | 890 streams, half throttled (50 to 63 before the burst) | 1,800 streams, 15 s deadline, last 10 s (38 to 40 before) |
| --- | --- | --- |
| Release 0.7.0 | 91; the backlog grows | 77 |
| Arrival log | 46; over 45 s | |
| Oldest cohort first | 30; 20 s | |
| Late batches stay in a fresh span, and a batch cache of 512 MiB | 28; 16 s | 107 |
| No replay during a long fresh backlog | | 108 |
| Expiry by span | | 42 |

The jobs were counted on a virtual clock: 48 streams at 16 depths, 800 late batches, and no cache. With one token, loads fell from 6,700 to 1,300. With 48 tokens, plans fell from 360 to 61, and loads are 2,500,
because up to eight jobs run at once. That factor is bounded, and does not follow the number of streams.

| Rejected | Why |
| --- | --- |
| Spans of whole intervals, oldest first (6821c046) | Over 64 batches in one interval fell back to sequence order. At the deadline it chose only expiring batches, and deliveries stopped at full load. |
| A shared cache of 1 GiB | 29 µs against 28. Merged cohorts seldom encode twice. |
| More time for lagging cohorts | The same cost, and more streams lagged. |
| One log for each principal | 2 to 3 MB each, or a rebuild at each cache miss. Principals that hide the same epochs of a block now share its spans. |
| Jobs whose served groups go on at once | By reasoning: they would spread over all spans again. |
| Reading several batches in one call | Not shown to gain; see below. |

## A backlog past the deadline

The same case with two workers, 1,600 streams and an outage of 70 s, after which 7,000 batches arrive at once. That is twice the batch cache. One run each.

| Build and machine | µs a delivery: current | Backlog | Catch-up, s | A work-conserving server, s |
| --- | --- | --- | --- | --- |
| This design, four quiet cores | 20.6 | 11.4 | 120 | 184 |
| With grouped reads | 19.7 | 9.9 | 95 | 187 |
| With grouped reads that rounds share, load average 110 | 24.7 | 11.4 | Over the run's 120 | 243 |

In the first two runs, every stream got every batch once. The third ended with 643 streams incomplete after a drain of 30 s, while their backlogs still fell. A fourth, on cores that a test suite also used,
was stopped. Without sharing, grouped reads loaded ten times as many batches. They were left out, because the shared form has no valid measurement.

An earlier run of this design with four workers and 3,570 streams, on cores that another cluster also used, had not caught up after 190 s. Its workers used 25 to 82% of their cores, and the cause was not traced.
A round reads its batches one by one, at about 20 ms each in a saturated worker, so a contended main process or disk may limit a backlog that exceeds the cache.

In the third run, one worker's cohorts rose to 92: streams with different gaps cannot merge while they have a long fresh backlog, and the others' replays keep a third of the time. A delivery then cost up to 34 µs.

## Costs and limits

- A worker takes about 100 MB more in a burst, and up to 50 MB for the log.
- In a backlog of over 64 batches, a late one can precede a fresh one, and one within 6 s of its deadline can follow newer ones.
- Beyond the log, and for the late batches of a gateway's own catch-up, spans follow sequence numbers. Only the first span of each epoch is then unshared.
- Packet streams keep the sequence order.
- Eight workers, moves between gateways and a real network are untested.
