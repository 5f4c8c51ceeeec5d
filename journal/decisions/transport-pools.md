# Stream pools that follow the load

Descriptors failed the [whole night's](whole-night.md) limit of 10% or 8. Archive relays went from 184 to 204 and 213, and
the archive ledger from 54 to 64.

| Cause | Change |
| --- | --- |
| A long partner channel kept 8 or 32 streams, depending on whether its link had ever overflowed or been measured. | 32, unless the link is below 40 Mb/s |
| Above that, the pool followed the highest rate of the past, with one stream for each small file. | Past 32, one stream for each unacknowledged MiB |
| One batch is up to 128 fragments, and opened a stream for each up to the limit, also inside a site. | A short channel grows only after 0.5 s without an idle moment. Short partners keep 8. |
| Surplus streams stayed for 60 to 120 s. | A sliding 10 s; 45 s for urgent data on a long link |
| The camera's HTTP pool never shrank. | Connections close after 45 s without use. |

We considered and did not build two simpler designs. Wholly fixed pools would need 128 streams for each partner at real
size, and would leave one stream for the files of a dead relay. A single timeout must exceed the 35 s between images, so
every catch-up's streams would stay for that long.

A sender now remembers its own urgent demand. An acceptor of version 0.2.0 does not, so during an upgrade the streams that
only it requested close after 10 s.

## Result

One local run of 8b1ab47's transport: four relays a site on 8 cores, packet-level links, 110 small images at 2 s. The faults
were an ocean outage of 20 s and kills of a base relay, the archive and base. Descriptors of a node with its children:

| Nodes | Before the faults | Highest sample | From 30 s after the last fault |
| --- | --- | --- | --- |
| Summit relays | 162 | 187 | 162 to 163 |
| Base relays | 310 to 314 | 368; 406 at start-up | 310 to 314 |
| Main relays | 262 to 266 | 333 | 262 to 266 |
| Archive relays | 202 | 224 | 202 |
| Ledgers of base, main and the archive | 34 to 37 | 43 | 35 to 37 |
| Summit ledger | 35 | 44 | 44 |

The summit ledger had one stream on each channel, which led us to the camera's pool. That fix has a test, but the run was
not repeated. Pools stay warm: 3 GB images after 31 idle seconds, on 10 Gb/s with two relays, took 4.3 and 3.2 s, against
4.4 and 3.4 s.

[Later runs](memory-growth.md#on-reserved-cores) sent twelve 32 MB files every 32 s. With the release of memory disabled,
95e2620 stored the last file at main after a median of 2.47 s (2.17 to 2.78), against 2.66 s (2.09 to 3.49) for an unchanged
12ba23a. With it enabled, the last file took 2.77 s (2.34 to 3.69), and the first 1.07 s against 1.22. These runs show no
cost of the pools at main, but do not isolate them.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

| Channel | Control streams | Data streams kept open |
| --- | --- | --- |
| Inside a site | 1 | 1 |
| Between *partner relays*, which exchange files when all relays are up | 4 | 8 on a *short* link (a round trip of up to 15 ms). 32 on a long one plus a share of 16 for messages, or, if it has measured under 40 Mb/s, a share of 4 plus one for each 14 kB in a round trip, up to 32 |
| Other relays, and gateways on a gateway link | 3 | 1 |

Pools grow with the current load, within the limit on streams in use and up to 128 for chunks.
A short channel grows after 0.5 s of unacknowledged data without a break. A long one grows by a stream for each unacknowledged frame up to 32, then for each MiB.
A surplus stream stays for 10 s, and for 45 s after urgent traffic on a long channel, so that it is warm for the next image.

The event loop decides what to send, and handles frames with less than 512 KiB of payload without blocking or releasing the interpreter lock.
A larger frame goes to a thread, which makes one cipher call and one blocking system call for the payload, and reports its progress every 50 ms.
An idle stream has no thread and no buffer. Payloads are in pooled, page-aligned buffers (`runtime/buffers.py`).

## The order of a new session's chunks

A short channel used to start with one data stream, and [later chunks overtook](site-recovery.md) the ones queued on it.
Four senders reconnected with 15 images each (twelve 320 kB files an image) to a receiver that spent 4 ms on a file.
In order, an image would complete every 0.25 s. Median seconds from the cut, and the maximum in brackets:

| Version | Reconnections | First image | Second | Third |
| --- | --- | --- | --- | --- |
| 12ba23a | 12 | 1.37 (1.58) | 3.08 (3.45) | 3.69 (3.81) |
| **Eight streams open together** | 12 | 0.98 (1.27) | 1.21 (2.44) | 1.53 (2.72) |
| Also one chunk a stream until all are open (not kept) | 8 | 0.99 (1.07) | 1.18 (2.14) | 1.56 (3.16) |

The table leaves out each run's first reconnection, directly after the processes started. There the first image took 3.3 to
5.1 s before and 2.3 to 4.5 s after. The busy receiver probably makes the first round trips look long, so that the channel opens
32 streams. That remains.
