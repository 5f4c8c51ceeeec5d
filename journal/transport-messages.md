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

## Library

| Library | Encode / decode 1.5 MB, ms | Outcome |
| --- | --- | --- |
| pyeclib | 1.6 / 6.2 | Chosen first. The property test of malformed fragments corrupted the heap and aborted the process. |
| raptorq | 5.3 / 3.3 | Does not guarantee recovery from exactly half of the fragments. |
| reed-solomon-leopard | 0.9 / 5.8 | Chosen. Passes the same test. It has no wheel after Python 3.12, and parity is off there. We first assumed that 3.13 had one; `pip install` then tried to compile it with Rust, and failed. |

## Small messages

These go as copies through two relays, on two streams each. Of 80 messages at 1% loss the slowest took 0.097 s
(load 45), so none waited for a retransmission.
