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
