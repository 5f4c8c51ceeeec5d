# What a flap costs

A flapping link was reported to carry 60% of its rate while it is up, and the target is 85%. **It is not met.** The loss is a fixed time for each cut that ends the session, so the share follows the uptime.

`benchmarks/transport.py goodput --flap-s N --cut-s 3`, 1 Gb/s, 150 ms, 1% loss, MTU 1500, no disks, three cores of a shared machine at a load of 75 to 95:

| Uptime | Mb/s in each cycle | Lost in a cycle, against 955 Mb/s |
| --- | --- | --- |
| 5 s, ca900d3b | 470, 489, 440 | 2.5 s |
| 5 s | 482, 365, 501 | 2.5 s |
| 10 s | 724, 747, 755 | 2.2 s |

A trace of one channel divides it roughly as follows.

| Stage | Seconds |
| --- | --- |
| The next SYN, the pool's connections, TLS and the first feedback | 0.55 |
| Slow start, from ten packets on each of 32 streams | 0.9 |
| Chunks that are incomplete, or behind a lost packet, at the next cut | 0.3 to 0.8 |
| In the whole product, also the custody query | 0.15 or more |

At 10 s of uptime, 85% allows 1.1 s, which is less than the first two rows. No tuning of a new session reaches it.

## Tried

| Change | Result | Verdict |
| --- | --- | --- |
| No enlarged chunks for 30 s after a failure. The trace had 32 chunks of 2 to 4 MiB in flight. | 714, 743, 733 Mb/s at 10 s | No gain. We suspect that the cost of more chunks offsets it on these cores. |
| `SO_RCVLOWAT` for the rest of a frame, a raised `TCP_NOTSENT_LOWAT` during a send, and the event loop instead of a thread to wait for a writable stream | Steady 1 Gb/s, core-seconds of senders and receivers: 3.1 and 2.9, 4.6 and 4.0, against 3.3 and 2.8, 3.4 and 2.8 | No gain. The senders' futex calls fell from 6,158 to 1,385 in 2 s, but 46% of the time is in the kernel, which also runs the emulator's packets. Commit 067438d7, on the branch `experiment/mesh-low-water`. |

The first row was measured with part of the second in place. The transport's cost per byte is therefore unchanged, at about 3.5 core-ms a megabyte at each end on this machine.

With the whole product on three cores, the processor was the limit (267 Mb/s at 1 Gb/s, 221 at 400 Mb/s). There a low measured rate shrank the chunks to 64 KiB, whose cost
kept the rate low: half of the streams were idle while 4 MB were loading. A minimum size for bulk chunks on a link that is not slow would end that loop. It was not tried.

## What could reach the target

Keep warm, idle streams through the outage, and adopt them into the next session. BBR keeps the window of a stream that had nothing in flight. We estimate that this removes
most of the first two stages, for 85 to 88% at 10 s. Streams that were busy do not help, because after a timeout they restart from one packet.

It needs a frame that moves a stream to a new session, a second set of streams that is warm but unused, and a longer keepalive timeout than 15 s. It gains nothing when a cut resets the connections. It was not built.
