# Bundles of messages

One single-file image caused 1,300 to 2,700 received frames, where about 25 would do. Each message was its own frame, and one between sites was raced as about
twelve. Each frame cost a digest, a rebuilt header, two cipher calls on each side, three `recv` calls and a callback.

Figures are from `benchmarks/image_cost.py` with counters added, 22 nodes, three cores of a shared machine at a load of 80 to 120. Its speed varied
by almost a factor of two between runs, and other parts changed in the same hour, so trust the counts. No gain in CPU time below was isolated.

## Design

| Choice | Alternative | Reason |
| --- | --- | --- |
| A frame holds the bundles for one next hop | One frame for each destination | A ledger's step writes to up to nine remote nodes, all through the same two relays. |
| A relay decodes a bundle's header, and not its messages | Forward the whole frame | The next hops differ, and frames of several sources can merge. |
| The frame is compressed, on links only | Bundles with several destinations | Equal messages for three ledgers then cross once, even when one field differs, and no hop needs more logic. |
| Spare copies share a frame every 25 ms | Stop racing above some load | An idle system sends them at once, as before. Under load, a lost packet or a dead relay costs at most 25 ms more on each hop, with no threshold to tune. |
| Spare copies take at most a quarter of a slow link | No bound, as before | Control streams have no window. Small batches at 22 a second could fill the 10 Mb/s backup, and the real messages would wait behind them in a failover. Found by reading, not in a run. |
| One bundle for `CONTROL` and `ALERT` | One for each class | Inside a site they used to arrive in order. |
| Fragments for a peer of 0.6.0, made at the hop that needs them | A version for the whole path | Only neighbors know each other's release. A message that takes both forms is delivered twice, which every protocol allows. |

A stream now reads up to 16 kB in one call and decodes all frames in it, and stops when a call returns less. The joining of a stream's frames into one `send` is deleted.

| Frames received for each image, 96 in flight | Relays | Ledgers |
| --- | --- | --- |
| ca900d3b, 7 images a second; messages only | 945 | 367 |
| Bundles, 7 images a second; messages, and heartbeats or feedback | 86, and 84 | 107, and 34 |
| With fewer messages from the protocols, 19 images a second | 32, and 34 | 40, and 13 |

Most of these frames follow time and not images, so the counts keep falling as the rate rises. The mesh took about 27 core-ms an image in the relays and 17 in the ledgers
in the last row, with the counters' own cost, against a budget of 5 at 180 images a second. **That budget is not shown to be met.**

Racing still works: a 500-byte message just after a relay was paused took 0.078 s over the ocean (median of six; the maximum was 0.147 s).

## A wake-up costs more than its work

We expected about 20 µs a frame, and measured 300 to 400 µs for each read callback. `perf` put 85% of a relay's time in user space, with no hot function. The same routing
code took 67 to 99 µs in a loop, 137 to 254 µs after a sleep of 1 ms, and 430 to 530 µs after 20 ms: on this virtual machine, a process wakes with cold caches.

| Tried | Result, core-ms an image | Verdict |
| --- | --- | --- |
| `SCHED_BATCH`, so that a receiver does not preempt its sender | 366 against 376; 13% fewer reads | Within the noise |
| Read the streams at most every 25 ms | 450 against 399; 41% fewer reads | No gain. A node woke only 50 to 70 times a second, so little was left to merge. It may matter at several hundred. |
| Huge pages for the heap | 432 and 489 µs against 531 and 436 in the loop above | No gain |

## The simulator

Its network draws faults for each message, which includes every outcome of a bundle but makes the loss of a whole step rare. `has_bundles` gives the messages of one time and
destination the same faults. It is a separate mode because it changes what every seed does. 24 schedules run with it in the tests, and none has failed.
