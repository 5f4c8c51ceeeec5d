# An overloaded ledger

**Result.** A ledger with a fifth to a third of the CPU time that its load needs commits 1.4 to 2.8 times that share of the load. Every figure is from six cores of a
busy machine, with proxy links, files of 32 kB and an empty pipeline. A ratio is the batches a second divided by the share times the offered 25 a second.

## The problem

Votes were 2% of a starved ledger's work, but left only at the end of a step of up to 2,048 events. The proposer's timeout ignored that wait, each timeout removed a ballot slot, and
the lag of any ledger cut the slots to eight. Throughput was then the slots divided by four round trips ([K64](../bugs/commit/k64-waits-on-eight-cores.md)).

## The design

- **Budgets for each class of events** (`ledger/event_queue.py`), in the driver and in the simulator. Within the budgets the order is that of arrival, so a healthy ledger runs as before.
- **Whole, short steps.** A prototype interrupted a step to sync only the registers and send votes. That adds an order of syncs to the commit, whose safety nobody had checked. Bounded steps keep `commit_step` as the only one.
- **A relay's messages stay in one class.** The sealer takes a report as evidence that no upload is pending, so a report must not overtake one.
- **New images wait while earlier work exceeds its budget.** Messages of new images that have waited 4 s get a small budget together, so later ones can be on time, and the sets of sequences get one gap.
- **Timeouts of votes are three times the slowest recent round trip,** up to 4 s.
- **A ledger is *busy* if votes, messages and `finish_step` take most of a step, and over 0.15 s.** Only then does an image window follow the time for which credits are held, and only then do fewer ballots start in a step.

## Attempts

Both proposers limited to a share of 0.2, which is the smallest quota of the kernel. One run each.

| Version | Throughput | On time | What it showed |
| --- | --- | --- | --- |
| Budgets and measured timeouts. The window halves while work is queued. | 0.67 | 0.20 | Replies come in groups, so the window swung between 8 and 64. Manifests aged in their queue. |
| It shrinks if a credit is held for a quarter of the deadline, in any long step. | 0.51 | 0.26 | **Wrong guess.** An image needs about ten steps, which took 8 s with any window. The window fell to 16 for a delay that it did not cause. |
| The same, only while the ledger is busy | 0.99 | 0.23 | The window stays at 64. At this quota the transport takes 40%, and few images are on time. |

| Other wrong guess | Effect | Change |
| --- | --- | --- |
| Heartbeats can share the votes' budget, or have 0.1 s. | A starved replica took its sibling for dead, and both were active for 15 s. | They have a class of their own, with 1 s. |
| A budget for declarations suffices. | In the simulator a saturated summit had 0.96, 0.17 and 0.04 of its capacity in three periods of 15 s. | With the wait for earlier work: 0.83 to 1.0, 0.96 to 1.12 and 0.83 to 1.46, in five seeds. |
| Every delayed seal should also wait for the queue of new images. | With both remaining summit ledgers at a share of 0.22, nothing was sealed for 36 s. Each took its long steps for pauses. | Only a takeover waits, and a long step is no pause. The longest gap is 5.8 s. |
| Budgets bound a step. | Its end sent 200 prepares, and the takeover of K540 took over 6 s. | At most eight more ballots start in a step than in the last, and four run while votes are queued. |

## Measurements

| Load | Release 0.7.0 | Now |
| --- | --- | --- |
| A needed summit voter at 0.25, three runs | 0.43 and 0.03 (earlier runs) | 2.21, 1.80, 2.79 |
| The same at 0.2 | | 1.43, 1.68, 1.97 |
| Both proposers at 0.3: throughput and on time, three runs | 0.36 and 0.08; 0.20 and 0.02 (earlier runs); **1.64 and 1.37** on this machine | 2.06 and 2.06; 1.81 and 1.81; 1.60 and 1.44 |
| The summit's active ledger and a relay are paused during a mosaic, and the other ledgers have 0.4: batches a second of 22 | 1.1 to 3.7 | 6.4 to 11.8 |
| The same with 0.22 | 0.1 to 3.0, longest gap 10.8 s | 2.9 to 9.9, longest gap 5.8 s |
| 100 images a second with the built-in pipeline and three ledgers a site, which saturates the cores | 49 a second | 48 a second |

548 random schedules, with 1 ms an event and budgets of 2 to 4 ms, broke no promise. Their crashes come before, between and after a step's three syncs.

## What remains

- A tick and the syncs take over half of a starved step. Below about a fifth of the needed time, steps exceed `link_timeout_s`.
- One event is never interrupted, and manifests are admitted at the step's end, outside the budget of their messages.
- A request can overtake a relay's report that waits in the queue, so a starved ledger's answers are as old as its lag.
- With only the first 15 s of a burst that saturates the summit, the simulator has 0.83 to 1.0 of the capacity. The target was 0.9.
- Audit seed 904 on six cores that were 2 to 3% idle passed every check but P4: 58 of 200 images waited over 60 s with a path up. It was not run on eight idle cores.
- A starved relay halves the throughput of a burst ([K931](../bugs/delivery/k931-starved-relay-halves-a-burst.md)).
