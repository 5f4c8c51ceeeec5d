# The whole target on separate machines

## The questions, written before any machine was borrowed

1. Do a 6 GB mosaic every 35 s, 22 small images a second and 50,000 subscribers keep their deadlines together, while the ocean flaps and falls to
   1 Gb/s, a host dies at every site and a burst arrives?
2. Does capacity grow in proportion to relays and gateways?

One 32-core machine cannot answer them. The mosaic alone takes 330 core-seconds for each image there, and the subscribers' 1.1 million deliveries a
second need over 20 cores at the gateways and more at the clients ([where-the-time-goes.md](where-the-time-goes.md)).

The first rehearsal had all 30 nodes on four cores of one machine, with 8% of the instruments and 200 subscribers. It tested the scripts, and every
answer was right. The second has 24 machines, with four ninths of the mosaic and a third of the subscribers, so that each host has the load of the full
run. Its question is what breaks first on separate machines.

## How a billion deliveries are checked

| Option | Verdict |
| --- | --- |
| The log of `subscriber_load`, with an entry for each delivery | 1.4 billion entries need over 20 GB, and no record leaves a host before the end. |
| A bitmap for each subscriber, and the digests of each filter and image | Exact, but 5 million pairs in each process. |
| **A sum of 64-bit hashes for each subscriber** | Built. A gap, a repetition or a wrong digest changes the sum. The expected sums come afterwards from the committed batches and the filters' oracles, divided among all hosts. It does not say which delivery was wrong. |

## The rehearsal on 24 machines (311086e2, 300 s)

Four hosts at each of `summit`, `base` and `main`, three at `archive`, four gateways, four subscriber hosts and a camera host, with 8 cores each (4 at the archive).
The mosaic had 2.7 GB, and there were 16,000 subscribers. The burst came at 100 s, and an ocean cut, 450 Mb/s and a destroyed host at each site from 174 s. It cost 37 core-hours.

| Stage, healthy, seconds from readout | Small image (median) | Mosaic |
| --- | --- | --- |
| At the summit | 0.08 | 2.3 to 7.0; the 7.0 with a summit host that lost 4.5 of its 8 cores to its hypervisor |
| Committed | 0.55 to 0.7; 0.9 in the burst | 3.3 to 7.5 |
| Last subscriber | 1.2 to 1.8 | 5.2, 7.6 and 14.3 |

All 8,279 images were saved and committed on time, through all faults. The expectation was that the ledgers would break first, because they do on one machine. They peaked at 0.85 of a core.

| What broke | Evidence |
| --- | --- |
| **The gateways collapsed in the burst, and did not recover (K605).** | The subscriber hosts needed 60 µs a delivery, and fell behind. Streams at different cursors then formed groups of one. Planning their rounds took 39% of a worker and encoding 23%, against 7% for writing. Egress fell from 220 to 50 MB/s at full CPU load. No delivery after 100 s was checked. |
| Small images wait behind the mosaic. | They were saved after up to 3 s instead of 0.2 s. |
| Three sites made second copies of each mosaic. | `base` and `main` received twice the image's bytes. A steady stream never leaves the [gap](second-copy.md#one-site-between-images) in which one site copies, so all wait for the 40 s timeout. The archive was late because steady images paused its bulk traffic (K560). |
| `verify` | With a dead host at each site it reported the archive as unreachable after 53 s, and a second call had not returned after 100 s. |

Buffered writes to these machines' disks ran at 0.3 GB/s, and direct ones at 1.4 to 3.0 GB/s, so the disks are not the limit.

## The full run on 60 machines (fe6cf69a, 1,200 s)

`docs/benchmarks.md` has the layout and the result. It cost about 200 core-hours. The ocean was cut at 152, 177, 207, 224 and 615 s, and ran at 1 Gb/s from 307 to 487 s. The burst began at 600 s. Hosts were destroyed at
743 (`base`), 813 (`main`), 883 (`summit`), 953 (`archive`) and 1,028 s (a gateway). All 50,000 checksums were right, for 1.42 billion deliveries of 3.7 million alerts. No node exited.

| Readouts | `survey`, first subscriber: p50, p99 | Last subscriber: p50, p99 | Mosaic, first and last subscriber, worst of three |
| --- | --- | --- | --- |
| 0 to 100 s, healthy | 0.9, 2.4 | 1.6, 5.1 | 10.9, 13.5 |
| 100 to 300 s, cuts | 0.9, 3.0 to 4.1 | 1.9, 7.1 to 10.6 | 9.0, 16.4 |
| 300 to 500 s, 1 Gb/s | 1.1, 3.1 to 3.5 | 1.9, 8.8 to 11.6 | 6.6, 16.0 |
| 600 to 700 s, burst | 15.3, 35.3 | 21.0, 53.8 | 10.4, 26.7 |
| 700 to 800 s, the host of `base` dies | 0.7, 2.6 | 1.5, 6.4 | 5.9, 11.4 |
| 800 to 900 s, those of `main` and `summit` die | 1.1, 31.6 | 2.1, 44.9 | 6.9, 11.9 |
| 1,000 to 1,100 s, a gateway dies | 2.1, 17.4 | 4.9, 25.4 | 10.8, 28.2 |

| Stage | Measured | Limit | Why |
| --- | --- | --- | --- |
| Mosaic to `base` | Median 5.2 s | Plain TCP: 1.9 to 7.3 s by pair of hosts | At the machines' limit. A relay sends to several peers, so it beats the slowest pair. |
| From there to the commit | 1.1 s | About 0.3 s | 0.4 s for the last detectors, and 0.7 s in busy ledgers. |
| First to last subscriber of a mosaic | 1.2 to 2.5 s for 5,000 or 10,000 alerts, 4 to 10 s for 40,000, and more after faults; the mean subscriber follows the first by 0.6 s | About 1 s and 4 s: 3.5 and 14 GB through 14 hosts at 0.25 GB/s | The tail is presumably the unfiltered tenth, at gateways whose hypervisor took up to 3.9 of 8 cores. Deliveries are not recorded by gateway. |
| Small images behind that batch | The p99 at the last subscriber follows the 40,000-alert batch | | A stream is ordered, so a small batch waits behind a large one. **A p99 of 3 s is impossible on these gateways while one image in three has 40,000 alerts.** |
| Small images while the mosaic moves | Saved in 0.3 s, p99 1.5 to 2.6 s | 0.2 s | [K606](../bugs/storage/k606-small-images-wait-in-the-channel.md) |
| Burst, and the summit host's death | Commits after up to 36 and 32 s | 2.5 s in the rehearsal | The active ledgers ran at 0.85 to 1.0 cores: [K618](../bugs/storage/k618-fragmented-claims.md). The rehearsal, with four relays a site and a quarter of the history, had not shown it. |

The gateways recovered from the burst within a minute, so the fix of K605 held. A gateway used 2.1 cores and a subscriber host 4 for 3,570 streams. The rehearsal's four gateways had used 1.8 to 2.4 for 4,000 each,
so the cost of a stream did not grow with the number of gateways. That is the only evidence on their scaling: their capacity was not driven to its limit at two sizes.

The first `verify` took 265 s, and listed the files of the dead hosts. Their 600 s had passed at the second, which took 137 s and read 226 GB without a problem at three sites. Both gave up on the archive, whose ledgers were saturated by
large share replies ([K651](../bugs/operations/k651-verify-abandons-a-busy-ledger.md)). Its status listed every image as held, but its copies were never read again, so this run does not show P2 there.

Also seen, and not investigated: uvloop logged "Fatal error on SSL protocol" at 7 of the 14 subscriber hosts, for a write to a closed transport, and relays replaced "data streams that stopped" about 70 times, also without a fault.
The hard links change a file's modification time, so relays hashed those files again: 2% of their samples.

## A third run, on 35 machines: the question, written first

The full run below ended with ledgers at a whole core, because the relays' claims had fragmented (K618). That needs eight relays a site and minutes of history, which one machine
cannot carry at this rate. Does the fix hold, through a burst and dead hosts, and does `verify` then finish? The relay hosts of the full run are wiped and reused, with two gateways and 3,500 subscribers.
Before it, the same hosts answer question 2 for relays.

The sites of 2, 4 and 8 relays carried 2.4, 4.8 and 7.5 times the mean of one relay. The single relays ran first, on cold hosts, which flatters the ratios.

Two starts were wasted, about 65 core-hours with the idle time between them. In the first, a cached pickle of the frames no longer matched the code, and nobody read the cameras' error output. In the second, each host computed the start time
by itself, and one rounded differently. Pass one number, and read the first records before leaving a run alone.

### Its result (7c60368e, 660 s)

The ocean was cut at 80 and 334 s, and ran at 1 Gb/s from 130 to 250 s. The burst began at 315 s, and the hosts died at 428, 480, 533 and 593 s. The two gateways had 1,750 streams each, half as many as in the full run.

| Seconds from readout, first 600 s | Full run (all 1,200 s) | This run |
| --- | --- | --- |
| `survey`, first subscriber: p50, p99, maximum | 1.2, 30.6, 36.5 | 0.8, 3.4, 7.6 |
| The same p99 in the burst, and around the summit host's death | 35.3, 31.6 | 4.0, 2.7 |
| `survey`, last subscriber: p50, p99 | 2.3, 50.4 | 1.5, 27.1 |
| `fast`, last subscriber: p50, p99 | 2.3, 18.9 | 1.6, 18.9 |
| Mosaic, first subscriber: p50, maximum | 6.5, 10.9 | 5.7, 7.1 |
| Mosaic, last subscriber: p50, maximum | 11.4, 28.2 | 7.7, 31.4 |
| Cores of the ledger that took over at the summit | 0.95 to 1.0 | 0.51 to 0.55 |
| `verify` of all sites | Never reached the archive | 92 and 66 s for 125 GB a site |

**The fix of K618 holds,** and the path up to the first subscriber is now near its target. The ledgers still rose by about a third in the first five minutes, and then fell again. Other changes landed between the runs, so K618 does not get all the credit.
What remains is from the first to the last subscriber: 6 to 9 s for a 40,000-alert batch, and up to 25 s in the burst. The subscriber host needs about 4 of its 8 cores at 22 batches a second, so it cannot follow 100. Whether it or the
gateways set that tail was not measured. A next run needs cheaper load subscribers or three times their cores, and deliveries recorded by gateway and by filter.

**The deliveries of this run were not checked.** The subscribers' `--timeout-s` ran from their start, which was six minutes early, so they stopped at 629 s and their checksums cover an unknown part. All 16,353 batches had the right detections.

`verify` found the missing files of the dead hosts twice, and said that the sites were fetching them. They were not: a site waits `relay_replacement_timeout_s` for a relay whose files three other sites hold, whatever `verify` finds (K660, open).
The machines were returned before that timeout, so this run did not end with an intact cluster either.

## The last runs: the questions, written first

1. On 22 machines: how long does a 6 GB image take to the last of 5,000 subscribers beside plain TCP, alternating with release 0.6.0? One machine cannot say, because its memory bandwidth is the limit.
2. On the same machines: does the time for one batch stay the same when gateways and subscribers double together?
3. On 60 machines: does the whole run end with an intact cluster, now that K618, K651 and K660 are fixed, and is the tail at the gateways or at the subscribers' hosts?

### 6 GB against release 0.6.0 (c91e779a, 22 machines, 79 core-hours with the next table)

Four hosts a site, four gateways of 4 cores and two subscriber hosts, MTU 60,000. Each run had an empty cluster and three images 25 s apart. `base-archive` had no rate limit. *Plain TCP* is the slowest summit host's time for its 1.5 GB over eight connections, just before the run.

| Run | Plain TCP, s | Last file at the summit, s | Last of 5,000 subscribers, s | Difference of the last two |
| --- | --- | --- | --- | --- |
| 0.6.0 | 17.3 | 15.3, 18.6, 8.0 | 18.0, 22.5, 9.4 | 2.7, 3.9, 1.3 |
| c91e779a | 14.0 | 11.3, 16.8, 5.2 | 13.7, 19.4, 7.0 | 2.3, 2.6, 1.8 |
| 0.6.0 | 10.1 | 7.4, 18.6, 12.1 | 9.5, 19.8, 14.6 | 2.1, 1.3, 2.5 |
| c91e779a | 13.6 | 9.3, 14.0, 18.0 | 11.8, 21.7, not within the 18 s that my script left it | 2.4, 7.7 |
| 0.6.0 | 12.0 | 7.8, 6.6, 5.9 | 10.3, 8.3, 7.6 | 2.5, 1.7, 1.6 |
| c91e779a | 6.4 | 4.9, 14.4, 6.6 | 6.4, 15.5, 7.8 | 1.5, 1.1, 1.2 |

**This shows no difference.** The hypervisor took twice as much CPU time from one summit host as that host got, so its camera and its plain TCP set every figure. The other three hosts needed 4.1 to 9.4 s for plain TCP.
Read the stolen time in `/proc/stat` before a run, and replace such a host.

**A wrong guess.** I chose the large MTU because I took the tunnels' cost per packet for the limit. One connection carried 1.2 Gb/s with segments of 60,000 and of 8,900 bytes alike, so the other runs keep 9,000.
I also repeated the mistake above: each host computed the start time, and two values came out.

| Gateways of 4 cores, each with 10,000 subscribers | Seconds from the first to the last subscriber, five batches of 10,000 alerts |
| --- | --- |
| 1 | No figure: the subscribers had not all connected after 100 s |
| 2, both at `main` | 1.6, 1.2, 1.0, 1.2, 1.1 |
| 4, two at each site | 2.1, 2.4, 1.7, 1.5, 1.6 |

Four gateways delivered 1.3 times as fast as two. The hypervisor took half the time of one of the added gateways, and the two sites get a batch 0.15 s apart, so this is a lower bound.

### The whole run again (2b06d3df, 60 machines, 1,200 s, about 240 core-hours with the investigation)

The layout was that of the first full run, with `egress_mbps = 1900`. Two machines that lost over two cores to their hypervisor were replaced first, and others still lost up to five at times.
The ocean was cut at 156, 181, 211, 228 and 615 s, and ran at 1 Gb/s from 311 to 491 s. Hosts were destroyed at 741 (`base`), 811 (`main`), 951 (`archive`) and 1,026 s (a gateway). The summit's host also ran a camera, so its nodes were paused at 881 s, and killed and wiped 20 s later.
All 50,000 checksums were right.

| Readouts | `survey`, first subscriber: p50, p99 | Last subscriber: p50, p99 | Mosaic, worst last subscriber |
| --- | --- | --- | --- |
| 0 to 100 s, healthy | 0.8, 3.0 | 1.6, 4.3 | 13.9 |
| 100 to 500 s, cuts and 1 Gb/s | 0.9 to 1.2, 2.8 to 4.2 | 1.8 to 2.3, 6.6 to 11.5 | 19.9 |
| 600 to 700 s, burst | 0.6, 1.8 | 74.5, 121.3 | 126.3 |
| 700 to 800 s, the host of `base` dies | 0.7, 3.9 | 1.5, 5.4 | 16.6 |
| 800 to 900 s, those of `main` and `summit` die | 0.9, 48.5 | 2.7, 73.2 | 31.9 |
| 1,000 to 1,200 s, the summit evicts | 6.2 to 8.0, 23 to 26 | 13 to 18, 32 to 34 | 35.5 |

**Under 99% of the batches reached the last subscriber within their deadline, which is worse than the first run.** The ledgers now passed the burst, so the gateways got all 100 batches a second. It showed three faults.

- The gateways stayed saturated for 80 s after the burst, at a third of their usual egress, while the mean subscriber was only 2 s behind: [K689](../bugs/delivery/k689-backlogs-of-many-epochs-share-no-work.md).
- Eviction stalled the summit's relays: [K705](../bugs/storage/k705-evictions-stall-the-relays.md). Evicting a hard-linked mosaic frees nothing, so the summit evicted far more than it would have with real copies.
- Commits stopped for 47 s after the summit's active ledger and a relay were paused during a mosaic. The ledger that took over was at a whole core, and seconds behind. The same fault without a mosaic, on the same cluster with the fix of K705, delayed "saved" by at most 4.8 s. The cause is not known.

`verify` read 226 GB at each of `base`, `main` and `archive` without a problem, in 182 s. It listed the dead relay's files at the summit, which K705 then kept from being repaired.

### The question for one more run, written first

Do the fixes of K689 and K705 hold on 60 machines, so that 99% of the batches keep their deadline and `verify` ends without a problem at all four sites? The camera of the summit's first host moves to the cameras' machine, so that the host can be destroyed.

### Its result (bbe6e9ce, 1,200 s, about 260 core-hours)

No machine showed stolen time at the start. During the run, ten lost one to three cores on average, and the summit's second host 3 to 4 of its 6 from about 780 s. The faults were as before, 5 s later for the ocean, and the summit's first host was destroyed at 881 s.
All 50,000 checksums were right, and so were the late flags.

| Readouts | `survey`, first subscriber: p50, p99 | Last subscriber: p50, p99 |
| --- | --- | --- |
| 0 to 100 s, healthy | 0.8, 2.5 | 1.6, 8.5 |
| 100 to 500 s, cuts and 1 Gb/s | 1.0 to 1.4, 3.5 to 4.1 | 2.9 to 7.3, 16 to 30 |
| 600 to 700 s, burst | 2.8, 8.5 | 287, 347 |
| 700 to 800 s | 1.9, 11.8 | 31, 57 |
| 900 to 1,000 s | 394, 487 | 505, 614 |

**The answer is no for the deadlines, and yes for the data.**

- The gateways did worse with the fix of K689, which was therefore reverted. Its entry has the comparison.
- From the summit host's death, the cluster committed about three images a second. Both remaining summit ledgers are then needed for each vote, and the active one got 0.6 of a core from its starved host. A third of that went to ticks, mostly to plan second copies and open late images.
  By reading, its lag of over a second cut the window to eight ballots. That is K64, and probably also the 47 s of the run before. It drained by itself within six minutes after the cameras stopped. Bounding the ticks' share of the time, votes ahead of ingest, and reports of changed epochs are untried.
- The summit evicted 3,633 images without a stall, so the fix of K705 held.
- The first `verify` took 173 s, and listed 52 images of the archive's dead relay. The second read 865 GB in 99 s, and found **no gap and no mismatch** at any site.

| Stage | Distance to its limit | Why |
| --- | --- | --- |
| Mosaic to `base`, median 7 s | At these machines' 1.2 to 2.3 Gb/s a host | The slowest summit host sets it. |
| Small image to its first subscriber, median 1 s | About 0.5 s | Half a second in the ledgers, and 2 to 4 s while a mosaic moves (K606). |
| First to last subscriber, steady | 0.7 s at best, against a group interval of 0.24 s | The mean subscriber is 0.2 to 0.3 s behind the first. The tail is a few streams at starved gateways. |
| Burst | The gateways need about twice their cores | K689 |
| Summit ledger | 0.5 to 0.6 of its one core at 22 images a second | It has no slack for a slow host. |

The first full run (fe6cf69a) kept every deadline only because its saturated ledgers spread the burst over 35 s.
