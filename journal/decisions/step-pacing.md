# The pauses between a ledger's steps

## Problem

In the scenario `target`, an image's commit took about 1.1 s longer under load than its messages need, and nobody knew why. A probe logged every stage at every ledger.
These are median seconds after readout, at 88467ca7 on an idle machine with 32 cores, in one run with a sampling profiler attached.

| Readouts | Declared | Sealed | Processed at `main` | Committed | At the last subscriber |
| --- | --- | --- | --- | --- | --- |
| 22 a second | 0.04 | 0.08 | 0.34 | 0.52 | 0.80 |
| 100 a second, seconds 3 to 6 of the burst | 0.33 | 0.99 | 2.0 | 2.8 | 11.0 |
| Seconds 12 to 15 | 1.4 | 2.1 | 2.9 | 5.1 | 7.9 |

Every stage grew, while the busiest ledger used 0.65 to 0.70 cores. Steps were spaced by a thirtieth of the time that an image is open, on the assumption that ten steps lie on its path.
From the declaration on there are about twenty, a hop often misses the next ledger's step, and an image stays open until the deferred commit of its batch. The latency therefore fed back on itself, up to the limit of 150 ms a step.
The time after the commit belonged to the gateways and the subscribers (K605).

## Decision

Long pauses save CPU time, which helps only if something else needs it. The ledger's thread now compares the time that it waits for a processor with the time that it runs (`/proc/thread-self/schedstat`).
Up to a ratio of 0.5, steps are 20 ms apart. From 1.5 on, the old rule applies. A ledger whose own thread is the limit needs no rule, because its steps then follow each other without a pause.

| Other signal | Why not |
| --- | --- |
| A multiple of the last step's duration | It diverges when the marginal work is half of a core, which is the burst's. |
| `/proc/stat` or `/proc/pressure/cpu` | Neither shows a CPU quota of the ledger's own group, and the second ignores affinity. |

The pause also counts as lag now, so timeouts allow for it ([K540](../bugs/delivery/k540-ballots-in-lockstep.md)).

## Result

One run at 1ae58bd4 with a faster recovery of the ballot window, without the profiler, and with the gateways' fix of K605. Steps stayed 20 ms apart.

| Readouts | Declared | Sealed | Processed at `main` | Committed | At the last subscriber |
| --- | --- | --- | --- | --- | --- |
| 22 a second | 0.04 | 0.08 | 0.35 | 0.53 | 0.80 |
| 100 a second, seconds 3 to 5 | 0.23 | 0.51 | 0.85 | 1.4 | 1.9 |
| Seconds 11 to 15 | 0.63 | 0.94 to 1.0 | 1.4 | 2.0 to 2.8 | 2.8 to 3.5 |

The p99 of `survey` fell from 13.9 to 4.2 s, and that of `fast` from 11.2 to 3.3 s. An earlier run of the old code without a profiler had 7.9 and 7.2 s. The target is 3 s.
Every stage still grows in the burst, while the active ledgers of `summit` and `base` use 0.7 to 0.95 cores. We did not separate their waits for the disk from those for the interpreter lock.

## What did not help: the capacity on five cores

Three alternating runs gave 56.9, 53.5 and 58.1 images a second at 88467ca7, and 55.7, 59.7 and 60.5 afterwards. **That is no gain beyond the noise,** and the ledgers' 31 to 34 core-ms an image did not change.
The changes were raw Zstandard frames for small records, segments for every batch of a busy store, fewer log lines, and cheaper caches, each 0.3 to 1% of the profile.

A sampler that interrupts each process after 4 ms of CPU time, on a shared machine, divided an image's cost as follows.

| Part | Share | Largest items |
| --- | --- | --- |
| Ledgers' threads | 28% | Manifests 7, batches and their replication 6, votes 5, commits of the stores 4 |
| Ledgers' transport | 13% | Receiving 7 |
| Relays' transport | 19% | Receiving 7, bundles 4.5, the scheduler 3, ticks 3 |
| Relays' stores and event loops | 17% | Confirmations 4, writes 3.5 |
| Gateways | 11% | The search index 4 |
| Workers, and the cameras | 4.5%, 4.3% | |

No function has over 2%. A call costs five to ten times what it does in a loop, and 10 images a second already used 3.6 of five busy cores, so the cost follows the wake-ups more than the images.
We estimated, and did not build: accepts to a bare majority, 2.5%; catalog commits only on the period, 1%; a batch record that is written in place, 0.4 to 1.5%. The target of 180 needs fewer processes on an image's path, or compiled code.

## Verification

Each reply of a relay carried its whole report, each batch evicted and read its segment again on the ledger's thread, and each manifest did the same with its table. Replies that are ready together now share one report,
and up to 128 batches or 64 manifests share a read. On five saturated cores with 30 nodes, the rate went from 64 to 112 images a second (one run each, at different loads of the machine).
On 32 idle cores, 5,600 images took 14.6 s, which is 383 a second against a target of 1,000. The archive's relays, which hold the second copies, were the busiest nodes at 0.8 cores each.
