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

## A third run, on 34 machines: the question, written first

The full run below ended with ledgers at a whole core, because the relays' claims had fragmented (K618). That needs eight relays a site and minutes of history, which one machine
cannot carry at this rate. Does the fix hold, through a burst and dead hosts, and does `verify` then finish? The relay hosts of the full run are wiped and reused, with two gateways and 3,500 subscribers.
Before it, the same hosts answer question 2 for relays.
