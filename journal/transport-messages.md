# Urgent messages on a lossy link

A 400 kB batch is 280 packets. At 1% loss, 94% of batches lose one, and TCP repairs it a round trip later. Sending two
copies does not help enough, because a loss blocks everything behind it on its stream. We send Reed-Solomon fragments
of which any half suffices. That also covers one paused relay of two.

Ledger to ledger, 150 ms, 1% loss, 1 Gb/s, 30 messages each, load 84:

| Fragments | Median, s | Under 0.2 s |
| --- | --- | --- |
| Plain | 0.273 | 2 |
| With parity | 0.146 | 23 |

Parity is left out where it would occupy the route for more than 0.1 s. On a saturated 10 Mb/s link, 400 kB takes about
1.0 s against a roofline of 0.41 s: bulk data already on the streams goes first, and losses are repaired by TCP.

## Library

| Library | Encode / decode 1.5 MB, ms | Outcome |
| --- | --- | --- |
| pyeclib | 1.6 / 6.2 | Chosen first. The property test of malformed fragments corrupted the heap and aborted the process. |
| raptorq | 5.3 / 3.3 | Does not guarantee recovery from exactly half of the fragments. |
| reed-solomon-leopard | 0.9 / 5.8 | Chosen. Passes the same test. It has no wheel for Python 3.14, where parity is off. |

## Small messages

These go as copies through two relays, on two streams each. Of 80 messages at 1% loss the slowest took 0.097 s
(load 45), so none waited for a retransmission.
