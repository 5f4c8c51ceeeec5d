# Urgent messages on a lossy link

A 400 kB batch is 280 packets. At 1% loss, 94% of batches lose one, and TCP repairs it a round trip later. Sending two
copies does not help enough, because a loss blocks everything behind it on its stream. We send Reed-Solomon fragments
of which any half suffices. That also covers one paused relay of two.

Ledger to ledger, 150 ms, 1% loss, 1 Gb/s, 30 messages each, load 84:

| Fragments | Median, s | Under 0.2 s |
| --- | --- | --- |
| Plain | 0.273 | 2 |
| With parity | 0.146 | 23 |

## On the backup

At first parity was left out wherever it would occupy the route for more than 0.1 s. The median looked acceptable, but
the headline is a tail: in one of three `link-faults` runs a batch took 3.4 s to cross the backup, and the image 6.3 s.

350 kB over a saturated 10 Mb/s link (roofline 0.37 s), two runs of 15 messages each, load 27 to 30:

| Variant | Medians, s | Maxima, s |
| --- | --- | --- |
| 64 KiB fragments on the four streams that chunks use | 0.98, 0.90 | 1.8, 3.5 |
| 16 kB fragments | 1.07, 0.81 | 4.4, 1.6 |
| 16 kB fragments on all 32 streams | 1.23, 1.11 | 3.0, 4.7 |
| 25% parity, four streams | 0.89, 0.97 | 2.5, 1.8 |
| 25% parity, all streams (chosen) | 1.09, 1.01 | 1.3, 1.2 |

Neither change helps much alone. More streams mean more chances to wait for one slow stream, and parity only pays when
a slow stream holds a small share. The slow messages come soon after the link becomes saturated: over six more runs the
first took 2.4 to 5.2 s before and 1.1 to 2.9 s after. The price is 0.1 s on the median, and queue overflow of 27%
instead of 12% with a message every 2 s.

## An empty link for the batch

Strict priority applies only to what TCP does not have yet, and a channel's window is 0.75 s of the backup. The batch
shared the link and its 50 ms queue with those chunks and their retransmissions.

Seconds from the commit at base to the batch at main's ledger, mean and maximum of eight images on each route. The
roofline with 25% parity is 0.44 s on the backup and 0.52 s through archive. One run each, three clusters at once on
11 cores, `netns`, MTU 1500, an image every 4 s.

| Variant | Backup | Through archive | MB of images at main after 70 s |
| --- | --- | --- | --- |
| Unchanged | 1.47, 1.63 | 1.32, 1.74 | 34 |
| At most 1.7 round trips of the batch in flight | 1.53, 1.79 | 1.55, 1.83 | 32 |
| One round trip of chunks in flight while an image is fresh | 0.73, 0.96 | 0.86, 1.04 | 43 |
| Both | 0.81, 1.32 | 0.86, 1.28 | 42 |
| No chunks while an image is fresh (chosen) | 0.55, 0.85 | 0.64, 0.71 | 42 |
| The same, with the limit on the batch | 0.68, 0.72 | 0.81, 1.12 | 41 |

I expected the burst of 28 fragments to overflow the queue, and a limit on it to help. It only adds a round trip. I also
expected the pause to cost throughput. It did not here, probably because the overflow had wasted as much. At the real
cadence the link is idle for about 1 s in 35.

The experiment paused any slow channel with fresh chunks. That would delay a small image that main could have published,
and a slow summit link. `custody/relay/link_reservation.py` therefore pauses only at base, only for an image that cannot
cross within `failover_threshold_s`, and for no longer than that.

Archive's ledger used to fetch each batch from the source with the least delay, which on the detour is base: a second
copy on the slow link, beside main's. It now ranks sources by transfer time, and waits for main. All rows above include
that change. It was not timed alone: the one detour image before it took 1.90 s, against the 1.32 s of the first row.

Not solved: when the primary stalls while a backlog is using the backup, that one batch still meets a full link.

## Library

| Library | Encode / decode 1.5 MB, ms | Outcome |
| --- | --- | --- |
| pyeclib | 1.6 / 6.2 | Chosen first. The property test of malformed fragments corrupted the heap and aborted the process. |
| raptorq | 5.3 / 3.3 | Does not guarantee recovery from exactly half of the fragments. |
| reed-solomon-leopard | 0.9 / 5.8 | Chosen. Passes the same test. It has no wheel after Python 3.12, and parity is off there. We first assumed that 3.13 had one; `pip install` then tried to compile it with Rust, and failed. |

## Small messages

These go as copies through two relays, on two streams each. Of 80 messages at 1% loss the slowest took 0.097 s
(load 45), so none waited for a retransmission.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`transport.py` times the transport alone. The message has 350 kB, the size of a batch. All rows but the last are from the loaded machine, at ~10ad8e7.

| Case | Arguments | Seconds |
| --- | --- | --- |
| Message on an idle 1 Gb/s link | `alert --forward` | Median 0.10 |
| Message after a collapse to 10 Mb/s in the middle of an image, with a backup | `collapse --changed-rate-mbps 10 --backup-mbps 10 --delay-s 0.3` | 0.50 to 0.60 |
| The same without a backup | `collapse --changed-rate-mbps 10` | 1.07 to 1.39 (release 0.4.0: 3.9 to 6.3) |
| Message past a relay that has just been paused, at 1 Gb/s; at 10 Mb/s | `relay` | 0.09 to 0.44; 0.62 to 1.26 |
| 60 MB image on an idle 1 Gb/s link, on four idle cores | `burst` | Median 0.84, against a roofline of 0.73 to 0.88 |
