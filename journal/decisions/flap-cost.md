# What a flap costs

A flapping link was reported to carry 60% of its rate while it is up, and the target is 85%. The loss is a fixed time for each cut that ends the session, so the share follows the uptime.
[Resumed streams](#resumed-streams) meet the target at 10 s of uptime, from the second cut on, and give 75% at 5 s. The first sections describe the state before them.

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

## Release 0.6.0 beside 92fe2a14

The benchmarks page keeps only the later column.

A flapping link of 1 Gb/s is cut silently for 3 s after each uptime. Cells are Mb/s of uptime, from **one run** each with two relays a site. The two versions ran concurrently on separate cores.

| Command | Uptime | Release 0.6.0 | 92fe2a14 | Target |
| --- | --- | --- | --- | --- |
| `transport.py goodput --flap-s 10 --cut-s 3`, each cycle, without disks | 10 s | 796, 793, 795, 797, 800 | 809, **878, 875, 876, 865** | 850, from the second cut on |
| The same with `--flap-s 5` | 5 s | 593, 523, 559, 560, 580 | 660, 758, 756, 752, 739 | 850, **missed** |
| `goodput.py --flap-s 10 --cut-s 3 --file-count 160`: overall, and sustained | 10 s | 759, 813 | 820, **856** | 850, **missed** overall |

## Resumed streams

BBR keeps the window of a stream that has nothing in flight, whereas a busy one restarts from one packet after a timeout. So both ends *park* the idle data streams when a session ends. The dialer's next successful TCP connection
shows that the link is back. It then sends a `Resumption` on each parked stream, and makes two of them control streams. That saves two round trips of handshakes and most of slow start.

Under a backlog few streams are idle, so a resumed session opens as many spares as it uses, and gives them chunks for 2 s. It also keeps its chunks at 0.1 s of a stream, because the next cut discards the incomplete ones.

`transport.py goodput --cut-s 3` at 1 Gb/s on an idle machine, eight cores for each variant, all four at once. Mb/s in each cycle of one run:

| Added in this row | 10 s of uptime | 5 s |
| --- | --- | --- |
| Nothing (4434a9d) | 796, 793, 795, 797, 800 | 593, 523, 559, 560, 580 |
| Parking and resumption, and all else since that commit | 797, 856, 854, 856, 854 | 608, 727, 621, 626, 599 |
| Spare streams | 812, 880, 867, 878, 879 | 540, 742, 650, 663, 695 |
| Short chunks (92fe2a14) | 809, 878, 875, 876, 865 | 660, 758, 756, 752, 739 |

The whole product went from 813 to 856 Mb/s sustained, and from 759 to 820 with its first connection. On four shared cores, 10 Mb/s with 3% loss and 8 s of uptime went from 7.6, 8.0 and 7.8 to 7.4, 8.3 and 8.3 Mb/s.
We did not measure what the short chunks and the spare streams cost in CPU time at 10 Gb/s.

About 0.85 s is still lost in a cycle. By estimate, that is the next SYN and its answer (0.2 s), the resumption (0.15 s), the custody query (0.15 s), the first flight (0.075 s), and what was incomplete at the cut (0.3 s). At 5 s of uptime, 85% allows 0.55 s.

| Considered | Verdict |
| --- | --- |
| Rotate the chunks through the pool at all times, so that the first cut finds warm spares too | Not built. Each cold stream takes a share of the pacing limit that it cannot use, on links that never flap. |
| Probe for the link's return on a parked stream | Not built. The probe would put that stream into TCP's back-off. |
| Trust the parked streams | The first version did. A firewall that has forgotten them drops their packets silently, and the link reports would have waited for TCP's timeout of 15 s. The acceptor now returns each `Resumption`. |

On the four shared cores the first runs at 1 Gb/s showed little gain (760 to 800 against 720), and we suspected that the parked windows were small. They were four times what the link needs. The cores had no idle time in the first 2 s of a
session, and at 400 Mb/s the same code gave 87% against 79%.
