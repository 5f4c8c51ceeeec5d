# Batches on a link that is slow but alive

When the primary fell from 1,000 to 10 Mb/s without going down, `base` committed within 2 s, and subscribers who reach only `main` waited
up to 16 s (`slow-link` on 0.4.0). No failure detector fires, the capacity estimate needs three saturated seconds, and the image's 60 MB are
already in the socket buffers of 64 streams. A batch's fragments went behind those chunks, and the backup was not used.

Figures are from `benchmarks/transport.py`: packet-level links, 150 ms, 1% loss, MTU 1500, two relays a site, a 350 kB message from ledger to
ledger, on a shared machine (load 13 to 45). The links limit them, not the processor. Each cell is one run.

## Design

| Change | Reason |
| --- | --- |
| An urgent fragment takes every link to the next relay. The first acknowledgement cancels the unwritten ones. | No estimate can be newer than the fault. The cost is 0.3 s of the backup for each batch. |
| A fast link keeps 16 streams free of chunks | A stream is first in, first out. |
| While a batch is unacknowledged on a slow link, `SO_MAX_PACING_RATE` throttles the streams with chunks | It is the only way that we found to hold back what TCP already has, retransmissions included, without resetting the stream. |
| Three copies of each fragment, through different relays | They cover a lost packet and a dead relay. A slow link drops the second and third. |

| Case, seconds | 0.4.0 | After |
| --- | --- | --- |
| 1 s after a collapse to 10 Mb/s, no backup (streams and throttle alone) | 3.9, 5.7, 6.3, 4.3; three channel failures | 1.39, 1.26, 1.07; none |
| 0.3 s after it, with the backup (also the race) | Not run | 0.60, 0.50, 0.57 |
| A saturated 10 Mb/s link, median and maximum of 14 | 0.69, 0.80 | 0.64, 0.75; with the smaller pool of [brief-cuts.md](brief-cuts.md) 0.68, 0.83 |
| A relay paused just before, 1 Gb/s, eight messages | Not run | 0.09 to 0.44 |
| The same on a single 10 Mb/s link, where a healthy message takes 0.55 | Not run | 0.62 to 1.26 |

The last row still waits for the stall, because a slow link carries one copy. Sending the spare copies there would double every batch's time.

The throttle replaced the *link reservation* of [transport-messages.md](transport-messages.md), which kept a slow link idle from an image's first
chunk until its batch. That needed a measured rate, the image's size and a duty cycle, and so could not help right after a collapse.

The throttle is 2 Mb/s for the whole link. A lower one would delay the streams' return, because the kernel keeps the departure time that it
computed for the last packet.

Our first version took a link for slow only once its capacity was measured. Batches 2 s apart kept interrupting the probe, so all three copies went onto a
10 Mb/s link and took 1.0 s. A queue overflow below 40 Mb/s now counts too, which gave 0.62 s.

## Parity against copies

| Idle 1 Gb/s link | Median, s | Messages that waited for a retransmission |
| --- | --- | --- |
| Reed-Solomon, 100% parity (0.4.0) | 0.090 | 1 of the first 15 |
| Two copies | 0.095 | 7 of the first 16 |
| **Three copies** | 0.101 | 3 of the first 16: the first three, on streams that had carried nothing |

We expected two copies to do, and they did not: a 14 kB fragment loses a packet one time in ten, so both copies of one among 25 do in 22% of the
batches. With three that is 2%. Copies cost 1 MB a batch on a fast link instead of 0.7, and 10 ms. They need no library: reed-solomon-leopard has no wheel
after Python 3.12, and pyeclib had corrupted its heap on malformed fragments. A change of code would also have needed a negotiation with 0.4.0
peers, whose relays drop unknown header fields. On the slow link, 25% parity no longer gains anything (third row above). Parity is deleted.

## The whole product

On an idle 32-core machine, with the new failover rule, the slowest images of `slow-link`, `lossy-link` and `delayed-link` took 3.74, 2.53 and 2.21 s, one run each.
0.4.0 took 16 s in `slow-link`, on a busy machine. The 3.74 s is the image during which the only link collapses: its batch needed 2.05 s from the first subscriber to the last, against 1.1 to 1.4 s for
the transport alone. We did not find out why. Two other sets of runs, at loads of 40 to 100, failed the 4 s limit with slowest images of 5 to 10 s, and there the time until an image was saved had grown as well.

## Not built

| Option | Why not |
| --- | --- |
| Also race the detour through `archive` | It would put every batch on a second 10 Mb/s link, and `base` publishes only after the same stall that opens the detour. |
| Pace a batch at a slow link's rate | Tried: 0.49 to 0.51 s against 0.47 to 0.65 on a measured link, but a median of 0.66 against 0.62 on an unmeasured one, and a stale rate would slow a recovered link. |
| Reset the collapsed link's streams | It would discard the chunks in flight, and a false alarm would cost a second of a healthy link. |

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

| Message | Delivery |
| --- | --- |
| A periodic message without news, such as an unchanged inventory | Once, through one relay and on the best link |
| `CONTROL` or `ALERT`, up to 16 kB | In a *bundle*, through two relays and on every link of each hop, with a second copy on the best link unless it is slow and shared |
| `CONTROL` or `ALERT` to another site, up to 4 MiB | Up to 64 fragments of 14 kB or more. Three copies of each, through different relays, and on every link of each hop. A slow link carries only the first copy. |
| Any other, up to 64 MiB | 64 KiB fragments, spread over the site's relays |

A bundle has the messages that a node sends to one destination in one iteration of its event loop. Each hop puts the bundles for one peer into one frame,
without decoding their messages. The first copy never waits. The spare copies for a peer leave at most every 25 ms, and take at most a quarter of a slow link.

An urgent message therefore *races* the redundant relays and links, and the destination takes whichever copy arrives first. A lost packet, a
silently dead relay and a link that has become slow, lossy or distant are one case, and none of them has to be detected. Only two
cases wait for a stall: a route through another site, and a dead relay when every link is slow.

A link is *slow* if it has measured under 40 Mb/s, if its queue overflowed below that rate before any measurement, or if it delivers less than that now while chunks are four round trips overdue.

Fragments are acknowledged on each hop. The first acknowledgement cancels the fragment on the links that have not written it yet. A fragment
identical to one that is still queued or in flight is not queued again, so retries add no load on a slow link.

## Pacing a batch on a slow link

A batch's 29 fragments left on as many streams at once, and 60 to 75% of their packets overflowed a queue of 50 ms. The scheduler now writes them at 1.1 times the
link's measured rate. `alert --rate-mbps 10`, 400 kB, whose roofline is 0.42 s, or about 0.53 s with the retransmission that 1% loss makes almost certain:

| Variant | Idle link: median, s | Packets that overflow | Beside bulk: median, s | Packets that overflow |
| --- | --- | --- | --- | --- |
| Unpaced (6 batches) | 0.63 | 170 | 0.77 | 210 |
| Paced by the best of three saturated intervals (8) | 0.61 | 115 | 0.69 | 125 |
| **Paced by their median** (12) | 0.58 | 0 | 0.70 | 75 |

The best interval overstated the link 1.5 to 2.3 times, probably because a retransmission releases a burst to the receiver. The median gave 0.85 to 1.02 times.

Fresh chunks on a slow link used to be paced at 1.3 times its highest rate. With the limit of bulk chunks instead, 0 to 39 packets overflowed around a small message, against 8 to 335, and
2 of 13 messages took over 0.35 s, against 4 (load 60). A throttle of 0.5 Mb/s instead of 2 made batches slower: a median of 0.82 s against 0.69.
