# A backlog on a host that is short of CPU time

## The problem

With three ledgers a site, the promise audit failed on five of seven seeds, on virtual machines with 8 cores that each ran
all 30 nodes, the link emulator and the clients. Seeds 921 and 922 seemed to be deadlocks: images waited 180 to 240 s, some
were never saved, and the run did not drain.

They were not. Each ledger's log showed steady progress of about one image in two seconds. The faults of these seeds leave
100 late images, and also delete the catalogs of `base` and kill one of its three hosts. From then on the machine had 0 to 2%
of idle time. Stolen time was mostly 0 to 2% of one core.

The method was the same in every round: the CPU time of each process every 5 s, each ledger's status every 10 s, `py-spy --gil`
on some runs, and a temporary counter of messages by type. The logs alone would not have shown any of the causes below.

## Causes

Linux divides the cores equally among sessions, so a saturated machine gave each node about 35% of a core. A relay at `base`
forwards all messages between the sites, and used 20 to 25% when it had nothing to do. Little was left for files, and every
repeated request took more of that.

| Cause | Evidence | Change |
| --- | --- | --- |
| Workers ran at niceness 10, in the session of their relay. | They waited 5 to 12 times their run time on the failing seeds (`/proc/PID/schedstat`). | The relay's priority, and their own session |
| A ledger queried its relays about every missing object at once, and repeated each query after a second. | About 170 open queries. Their list alone was 14% of a ledger's profile. | Slots for each urgency |
| The look-up of an absent file of a small object took several system calls, and each gave up the interpreter lock. | Store threads had 5% of a core, and the event loop 35%. | One cached listing, a larger row cache, and a switch interval of 1 ms |
| After the loss of its catalog, a relay read old images for other sites before the inputs of late ones. | 2,262 files adopted in 60 s, during which the workers were mostly idle | A pool for confirmations, and look-ups for archiving go last |
| A relay spent its share on files for the archive. | `base` stored 3 to 10 files a second and sent about 60. | Archiving is deferred while the loop lags and alerts wait. |
| Heartbeats raced through two relays and over every link. | 330 of 650 messages a second between sites, at about 12 frames each at `base` | One path for a heartbeat |
| Each change of an inventory went to nine ledgers at once. `main` and `archive` requested what `base` lacked too. | Code | Four updates a second, and eight requests ahead |
| Every late image was prepared before it had a value, and its results were requested every 2 s. | 180 prepares and 200 requests a second | Prepare with the value, and request when a file arrives |
| About 110 clients waited for "saved". Each poll was hedged, and the cancelled request closed its TLS connection. Each condition was evaluated in every step. | Summit ledgers used up to 2 cores. | Polls grow to 5 s, health checks are shared, and conditions get 5% of the thread. |
| The watcher read the descriptors of every process for each new file. | 25 to 50% of a core | A read lease answers for one file. |

## Three wrong answers that the same runs found

- **A late batch without its flag** (seeds 1015 and 1016, at 21 to 23.6 s with a deadline of 20 s). Both images came from the
  watcher, which took the time of its scan for the readout. It now takes the file's change time, limited to the time since the
  last scan.
- **A detector failed as "the only copy of the file was lost", although `main` held it** (seed 923, once). The image was saved at
  the summit and `main` while the disks of `base` were full. The summit restarted in an ocean outage, which erased its copy of
  `main`'s inventory, and then the file rotted there. The summit now stores the receipts of the sites beyond its neighbors. We
  rejected waiting for every unheard site, because an image that never left the summit would then wait for the ocean. If the
  summit also loses its ledgers' disks in that outage, the reason can still be wrong, and `polaris reprocess` yields the alerts.
- **Two cameras with one ID both got a conflict** (seed 921, once). Two summit ledgers had each sealed one submission. Until the
  batch exists, a ledger ranks the older manifest first, so it refused the other camera at once. The batch then chose that
  camera's manifest. A ledger that knows both now lists no digests until the batch has decided. One that knows only one of the two
  manifests can still refuse too early.

## Wrong guesses

- Space grants, memory budgets, second copies, declarations and the catch-up of voters were all suspected, and no log or profile
  pointed to one of them.
- The workers' niceness looked like the whole cause. Removing it gained nothing measurable by itself (round 2), because the
  workers then waited for their relay to supply tasks.
- One share query at a time for the backlog protected the alerts, and made the refill of a disk take 35 to 50 s. The limit now
  applies only while a batch is overdue.
- The idle cost of a node has no hot spot. Most of it is the cost of waking up, so only fewer messages reduce it.
- Ledgers first batched their events whenever they used over 5% of a core. One real-size image could reach that, so they now do
  it only for a backlog. We did not measure the healthy latency of either rule.

## Results

**The audit does not pass reliably on 8 cores.** Each figure is one run's longest wait with a path up, in seconds, with 200
images and three ledgers a site. Bold runs passed every check, which allows two images of 200 to exceed 60 s. Seeds from 1014 on
never replace a dead host. Some runs had a profiler attached, and all after the first row had the sampler.

| Added in this row | 904 | 921 | 922 | 923 | 1014 | 1015 | 1016 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing (414f578) | **42** | 240 | 183 | 74 | 108 | **47** | 96 |
| Other work (4441a02) | **55** | 75, 188 | Not drained | Not drained | 93, 132 | 122 | Not drained |
| No niceness, slots for share queries, the share for conditions | | 164, 206 | 163 | 130 | 76 | | 177 |
| Cheap look-ups, fewer inventories and requests, longer polls | 62 | 107, 181 | 95, 105 | 72 | **46**, 100 | **56** | 53 |
| One path for heartbeats, late prepares, batched steps, shared health checks | **39** | **45**, 82 | 79, 79 | 69, 71 | **48** | 57 | **48** |
| The same with a switch interval of 1 ms | | 72 | 67 | **54** | | | |
| The watcher's lease and the workers' session, with either interval | **41** | 74, 120 | **48**, 66, 105 | **55**, 99 | | **51** | |
| Deferred archiving, and 1 ms from here on | **40** | 70, 77, 99 | 63, 90, 126 | **55**, 79, 91 | 98 | 66 | **37** |
| The pool for confirmations, and in most runs the order of look-ups | **43**, **43**, **50** | 64, 112, 124, 167, 185, not drained | **37**, **59**, 68, 151 | **61**, 62, 70, 86 | 82, 84, 86 | **46**, **61** | **41**, **45**, **52** |

Seeds 1017 and 1018 ran once, in the last row, and failed with 96 and 72 s. The five extra phases passed in the seventh row.

The machines' speed varied more than the later changes can gain. The same commit and seed gave 37 and 151 s on two machines at
the same time. A fixed piece of work, the start of a fork server, took 1.15 to 2.08 s of CPU time depending on the machine and
the hour, and the later rows ran in the slower hours. On one machine, seed 1014 waited 46, 48 and 82 s when that work took 1.15,
1.50 and 1.87 s. The fourth and fifth rows are therefore a gain, but **no change from the sixth row on has a gain of its own that these
runs show**, and a loss is not excluded. They need alternating runs on a quiet machine.

On 32 cores that other jobs loaded to an average of 65, seed 921 waited 73 s and seed 923 waited 30 s, before the workers had their
own session. No run had 32 idle cores. Three later runs there, at a load average of 200 to 300, were stopped; two had
already missed the drain timeout.

A run that misses the deadline often fails the drain too. Its disk losses wait for each other, so the last one comes after 300 s,
and the refill of that disk has under a minute.

What still saturates 8 cores after an outage is spread evenly: about 2.5 cores for twelve ledgers, 2.8 for twelve relays, 0.6 for
the link emulator, 0.5 for gateways and 0.5 to 1 for clients. The workers use under half a core.

## What to try next

Seed 921 passed only once, in the fifth row, and its last row is worse than that. In the run that waited 185 s, `base` had
lost its catalogs and a host. It stored no file for 50 s while it read its old files again, and completed almost no image for 130 s.
No reference regained its receipt in that time. The references that late images need share the slots of those images, and have
the most copies, so their queries come last. That is a suspect and not a proven cause. Give them their own slots, then compare the
pool for confirmations and the deferral of archiving with the fifth row, alternately on one machine.

In three runs of seed 1014 that did not drain, a few detectors had no alerts. In the one that we read, the summit's host died
with their only copies, the batches named them as failed, and the audit's timeout came before its `polaris reprocess`.

## The workers' session was reverted

It showed no gain of its own, and it took the workers out of their node's process group. `polaris cluster pause` and the audit's pause
fault then left them running, which `test_pause_and_kill_reach_child_processes` found. The results above include it from that row on.
