# K505: after a burst and a fault, images were saved at 1.5 a second

## Cause

A quarter of `target` on four busy cores showed the symptom: every site had the files of all 951 images, 714 were saved, and that number grew by one or two a second. The logs showed that receipts were missing.

A claim is sent once. After a change of links or of the active ledger, or when its grace ends, an image needs a share query instead. If it has its batch by then, that query has the urgency of a backlog. An overloaded site
started one such query in 2 s, and any site with an overdue image ran one at a time. Both limits were chosen for objects of 6 GB. Three sites at 0.5 a second give the observed rate.

A query now counts as the `estimate_load` of its object, so the limits are unchanged for large objects and 32 times as high for the smallest, up to 64 running queries for each urgency.

## Measurements

The scenario `target` with its burst, ocean cut and killed ledger, on an idle virtual machine with AMD EPYC cores. Each row is **one run**. "After" also has the fixes of K506 and the first one of K507.

With 32 cores, the virtual disk and `--duration-s 120`, the load fits since the work on speed, and every check passes. The 4,243 images used 14.4 cores: relays 5.5, ledgers 3.5, gateways 2.1, workers 1.6 and subscribers 1.1.
No batch was late, and the slowest image was saved after 5.5 s.

| Latency, s | Median | Slowest 1% |
| --- | --- | --- |
| `fast` | 1.2 | 7.2 |
| `survey` | 2.0 | 7.9 |
| `mosaic` | 2.7 | 6.0 |

To exceed the capacity, four runs of `--duration-s 100` (3,794 images) had their own cores of that machine and a RAM disk. They were stopped about 360 s after the first readout.

| Cores | Code | All saved | All published | All at every site |
| --- | --- | --- | --- | --- |
| 8 | Before (6d1b9c64) | 226 s | 226 s | 1,659 at 366 s, and 2.7 more a second |
| 8 | After (147c2a96) | 232 s | 243 s | 243 s |
| 6 | Before | 3,203 at 361 s | 3,313 at 361 s | 3,127 at 361 s |
| 6 | After | 3,634 at 361 s | **1,527 at 361 s** | **951 at 361 s** |

## Left open (K540, [since fixed](../delivery/k540-ballots-in-lockstep.md))

On eight cores the cluster recovers by itself, and publishes 15 a second over the run, against about 20 before the burst. That is below the target of 90%. On six cores, where even the load without the burst is about twice
the capacity, the run with the fixes published 3 a second from 116 s on, and the one without them 10. We do not know whether the additional queries cost that, or whether either version can fall into that state.
The next step is to repeat those two runs, and to count the share queries and their repeats at the summit.

The simulator (4 ms an event, one ledger a site, 350 single-file images, a burst of 20 a second, a cut and a restart) shows no difference between the versions: both finish after 110 s. It does show a second effect.
The restarted ledger of `base` has no lag yet, so it opens 128 images. Their ballots then advance together behind a lag of 3 to 5 s, and nothing is committed for 40 s after the cut, until 130 batches come at once.
The first real run had a similar gap of about 45 s. A window that starts small after a restart is worth trying.
