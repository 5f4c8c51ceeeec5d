# Making BBR deliver a burst

A 60 MB image needs 0.50 s on a 1 Gb/s link, plus 0.075 s to cross it, plus 0.15 s for each successive loss of one
packet. Among 41,000 packets at 1% loss, about four are lost twice, so the roofline is 0.73 to 0.88 s. Plain BBR took
1.4 s. We traced `TCP_INFO` and `TCP_CC_INFO` of each stream. Conditions are those of transport-streams.md.

## Streams that never leave start-up

BBR ignores application-limited samples, so most streams stayed in start-up and paced at 2.9 times their estimate.
Under bulk load the queue dropped 21 to 28 packets for every 100 delivered. A limit of 1.15 times the measured
capacity, applied after an overflow, brought that to 11 to 13.

For an image, a limit alone helps little, because streams begin at unequal stale rates and some enter PROBE_RTT.
Selecting BBR anew on each idle stream makes all of them run at the limit. Six images a run, 11 s apart, load 21 to 24:

| Limit / highest delivery rate | Restart | Median of each run, s |
| --- | --- | --- |
| None | No | 1.40, 1.48, 1.36 |
| 1.1 | No | 1.50, 1.40 |
| 1.3 | No | 1.26, 1.27, 1.23 |
| 1.1 | Yes | 0.85, 0.86 (maximum 1.16) |
| **1.3** | **Yes** | **0.87, 0.87 (maximum 0.96)** |

We nearly discarded both. With variants alternating on the same streams every 3 or 4 s, the restart showed no gain
(0.98 against 1.03 s, load 84) and limits looked harmful (1.11 and 1.26 against 1.02 s, load 34). Each variant had
inherited the previous one's BBR state.

## Streams that leave start-up too early

At load 85, stalls made streams leave start-up at 0.3 MB/s. Five images took 9.7, 5.6, 3.2, 2.2 and 1.5 s. Blocked
streams are now restarted when the link shows neither a queue nor overflow. In the 40 s after a change from 10 to
1,000 Mb/s, median goodput was 516 Mb/s with this and 224 without (load 66).

The first version restarted after one sample. That fell inside the loss recovery of ordinary images, and their median
rose from 1.26 to 1.68 s (load 65). It now takes three samples.

## Receive buffers

Traces at high load showed new streams limited by the receive window for up to 380 ms, because autotuning follows the
bytes read. Enlarging the buffer at once removed that from the traces. Its effect on goodput is unproven: a flapping
link gave 737 to 757 Mb/s with it (load 59) and 701 to 762 without (load 43).

## The tail

Alternating, 15 images each, load 74, before the limit and the restart. The first row includes each run's first image.

| Empty frames behind the data | Duplicate after | Median, s | Maximum, s |
| --- | --- | --- | --- |
| No | Never | 1.37 | 3.20 |
| No | 1.5 round trips | 1.36 | 2.31 |
| Yes | Never | 1.35 | 1.84 |
| Yes | 1.5 round trips | 1.27 | 1.85 |
| **Yes** | **3.5 round trips** | 1.33 | 2.14 |

The medians are within the noise. Duplication after 1.5 round trips added 10 MB to each image, and a duplicate of 220
packets itself loses one nine times in ten. We kept it only for a stalled stream.

## Cross-check

An independent emulator without segmentation offload gave medians of 505 and 549 Mb/s at load 41, and 777 Mb/s at
load 29, where iperf3 with 32 streams gave 829 Mb/s. Its round trip rose to 440 ms although its queue held 50 ms, so it
was short of processor time. The comparison needs repeating on an idle machine.
