# Work once for each batch and each group of streams

## Problem

Each stream was a task that woke for every batch, filtered and encoded it in its own worker, and wrote it by itself. That gave 7,900 deliveries a
core-second for small batches, and the target has 1.1 million a second. At 22 batches a second, 1,500 subscribers on two workers fell 12 s behind in 6 s.

Unless it says "idle", a figure is from three cores of a shared machine (load average 50 to 140), which the gateway shared with its subscribers.
They vary by 30%. All use loopback and TLS, and every delivery was checked.

## Design

| Unit | Shares | Module |
| --- | --- | --- |
| Worker | Subexpressions of filters, the sky index, each alert's bytes, empty payloads | `filters.py`, `encoding.py` |
| Cohort: one cursor and one selection of instruments | The choice of batches, their joined columns, the cursors | `cohorts.py`, `rounds.py` |
| Group: also one selector and format | The encoding, the framed bytes and one send loop | `stream_groups.py`, `group_replay.py` |
| Gateway | Payloads, in 32 MiB of shared memory | `shared_cache.py` |

**The interval.** A cohort gets small batches at most once in each multiple of 0.24 s on the monotonic clock. A timer for each stream would give the same
delay, but the workers would then form different rounds and share nothing. Holding batches back in the main process would delay idle streams, such as one for a rare instrument.

**One cursor for a group.** Programs store `batch.cursor` in the transaction of their results, and the Kafka exporter does too, so each batch needs an exact
cursor. A whole cursor has up to 1,600 characters, which would be 1.8 GB/s at the target. Inside a write, version 6 therefore sends a suffix of about 20 characters, and the client
appends it. The suffix also tells the client not to sync yet. Other clients get whole cursors, in the same single write.

**Sharing between workers** has no locks and no waiting. Each worker starts at a random group, and looks a payload up before it encodes it. An entry has its key and
a checksum, so a race is a miss. Assigning filters to workers would let a costly filter or a hung worker delay the subscribers of another worker.

**Isolation.** A scheduler job for each group would tie a group that spans tokens to one token's queue. A group instead gets 1 ms in the send loop, and the rest
runs on the accounts of all its members. `costly_subscribers.py` gave 0.09 to 0.44 s over its seven cases (one run, before replays were grouped), where
[the earlier run](filter-cost.md) had 0.08 to 0.28 s. The three figures above 0.28 s were first images.

**Previews.** The site that does not propose sends its candidate to its gateways about 150 ms before the commit. Workers encode it into the shared cache in idle time, up to
three quarters of it. The key has every envelope value, so another winner only misses. With the same digest, the encoded alerts are still reused.

## Each change's gain

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Groups, shared cache and [columns](columnar-encoding.md), together | Core-seconds a batch, 1,500 subscribers, two workers: Zipf, unfiltered, distinct | 0.60, 1.41, 0.85 | 0.41, 0.87, 0.60 |
| The same | Small batches, deliveries a core-second | 7,900 | 37,000 |
| pyOpenSSL | µs to send 540 kB, two runs; plain TCP takes 118 | 459, 375 | 248, 257 |
| Shared subexpressions, a range in one pass, cones by declination band | µs a filter, 10,000 alerts | 68 | 40 |
| Distance map | µs to match 10,000 positions in the field | 1,540 | 1,030 |
| Matches encoded by column | µs for 410 matches and their alerts | 1,030 | 540 |
| XXH3 in place of BLAKE3 for the check of a mapped list | µs | 109 | 37 |
| Preview 0.3 s ahead | Commit to the last of 1,000 subscribers, median of seven | 0.209 s | 0.193 s, within the noise |

We did not measure groups, the shared cache and columns separately. All changes together, in three alternating runs, with the median of four images:

| 1,500 subscribers, two workers, core-seconds a batch | ca900d3b | Now |
| --- | --- | --- |
| Zipf | 0.62, 0.60, 0.59 | 0.28, 0.30, 0.29 |
| Unfiltered | 1.42, 1.26, 1.44 | 0.66, 0.70, 0.54 |
| All distinct | 0.79, 0.82, 0.84 | 0.55, 0.52, 0.52 |
| 300 watch lists in the field, one worker, three images of one run | 1.25 to 1.54 | 0.47 to 0.61 |

## TLS

| µs to send, two runs | 540 kB | 20 kB | 1.5 kB |
| --- | --- | --- | --- |
| `ssl` on the socket (OpenSSL 3.0) | 459, 375 | 35, 25 | 14, 12 |
| `ssl` with memory buffers | 546, 453 | 31, 36 | 12, 18 |
| pyOpenSSL with memory buffers, 64 kB at a time | 378, 286 | 26, 17 | 14, 12 |
| pyOpenSSL on the socket, without partial writes (chosen; measured with AES-128) | 248, 257 | 26, 23 | 11, 8 |

We expected memory buffers to win, because they save system calls. They add two copies instead. With them AES-128 was no faster than AES-256, so the client still chooses.
The price: the port ignores the host's OpenSSL configuration, and two calls go to the bindings of `cryptography` because pyOpenSSL lacks them.

## Against the targets

Idle 32-core machine, 7f932f72, one run. nats-server 2.9 is given the gateway's columnar payloads.

| Measure | Result | Target |
| --- | --- | --- |
| 5,000 unfiltered | 3.7 core-seconds, 0.65 of nats-server's | 0.5 |
| 5,000 Zipf | 1.13 core-seconds, 1.53 of nats-server's | 0.5 |
| Small batches, 20,000 subscribers, six workers | 69,000 deliveries a core-second. The workers were saturated, and the median latency was 1.9 s. | 100,000 |
| 5,000 watch lists | 11 core-seconds for the first image | 2 |
| 50,000 subscribers, Zipf and all distinct | Not measured: see the last mistake below | 3 and 7 |

Three quarters of an unfiltered batch's samples are inside `SSL_write`. For Zipf the writes alone are about a third of the gateway's time, which is already half of nats-server's,
and nats-server neither filters, encodes nor stores. A watch list's 1.7 ms is mostly cache misses in numpy's gathers. A compiled loop might halve it, but would add numba's import and
compilation to each gateway's start, and would still miss 0.4 ms. We did not build it.

## Mistakes

- **K515.** At first only streams without a replay were in groups. One late batch released every stream, each then took its fresh batches alone at about twenty times the cost,
  and its replay, which has the lower priority, would never have finished. We found this by arithmetic; the test then showed 311 writes for 311 batches, where there are now under 60. Replays are now grouped too, and `small-late` measures it: 33,000 deliveries a
  core-second against 50,000 without late batches. A round that passes a deadline released its members likewise. Planning it again caused [K545](../bugs/delivery/k545-expired-rounds-starve-a-stream.md).
- A cancelled replay task and its group formed a cycle that held the batches until the periodic collection: 354 kB a connection in the `interference` case, and 209 kB without the cycle.
  ca900d3b has 159 kB, and the shared cache accounts for the difference.
- The columnar form broke the installation without numpy, which now asks for version 5.
- `GatewayState.fresh` was a tuple, which has 1,320 entries at the target and was pickled for each worker at each batch. It is now a set of ranges.
- The watch list benchmark took several heartbeats in one read for the batch, and reported 0.7 core-seconds. It now looks at blocks.
- Two runs with 50,000 subscribers never finished connecting. We infer that their standby connections exhausted loopback's 28,232 source ports, and each load process now has its own address.

## A second pass

All rows were measured on the idle machine, one run each; [Benchmarks](../../docs/benchmarks.md#fan-out) has the commands. The gains below are from a shared machine whose
speed varied threefold within minutes, so only the idle machine's figures and side-by-side runs count.

| Measure | 3cb0ea36 | Now | Floor on this machine | What the floor is |
| --- | --- | --- | --- | --- |
| Small batches, deliveries a core-second | 50,000, falling behind | 69,000, p99 0.8 s | 110,000 to 260,000 | A write for 5.3 deliveries takes 20 µs, and 47 µs with all cores busy. On loopback it includes the receiver's TCP. |
| 5,000 unfiltered, core-seconds | 3.5 | 2.6 | 1.25 | 250 µs for each 500 kB in `SSL_write` |
| 5,000 Zipf | 1.4 | 1.0 | 0.25 | The writes. Half of nats-server's time would leave 0.18 for storing, filtering and encoding. |
| 50,000 Zipf | 10.0 | 7.1 | 2.4 | The writes |
| 50,000 distinct | | 19.9 | 5 | The writes, and 80 µs a filter in Zstandard, BLAKE3 and the gathers |
| 5,000 watch lists | 11 | 10.7 | About 2 | 560 kB to verify and project, and 31 kB to encode and send, for each list |
| 50,000 idle, cores | 2.16 | 0.39 | 0.14 | 7,100 writes a second |
| 100,000 alerts to 30,000 after a site's death, s | | 8.5 | About 3 | 18 GB through TLS at both ends of one machine |

**The idle figure was the benchmark's fault.** Its configuration listed a gateway that never ran. Clients therefore had no standby and could not know that none
exists, so they kept a heartbeat a second. That also explains about 3 core-seconds of the gain at 50,000 Zipf. A gateway that is cut off from its peers still has that cost.

| Change | Gain |
| --- | --- |
| The kernel queues 1 MiB of a fresh large batch, instead of 64 kB. Before, nearly every unfiltered write blocked and went on in the stream's own task. | Most of 3.5 to 2.6 core-seconds. Server-sent events keep 64 kB, because their `late` cannot be corrected (K541). |
| Rounds end at the same instant in every worker, and each interval is encoded by itself | 50,000 to 60,000, then 64,000 deliveries a core-second, together with the next row |
| The load decodes equal reads once, and keeps equal filters in one process | The subscribers keep up: p50 10.5 s to 0.4 s. They still need 30 µs a delivery, spread evenly over TLS, aiohttp and the library. |
| 5 ms of encodings, then their writes, instead of alternating | 6% in two side-by-side runs, and 64,000 to 69,000 |
| Very large batches are encoded inline for up to 10 ms, in an order that workers share; the load joins a long block once | 9.5 and 10.0 s to 8.5 and 7.4 s for 100,000 alerts |
| [Lagging streams](../bugs/delivery/k605-lagging-streams-collapse-a-gateway.md) | No collapse after a burst |

**Wrong guesses.** I took 60,000 deliveries a core-second for poor sharing between saturated workers. Encoding by interval removed that possibility and gained 6%. I then blamed
the busy machine, and 12,000 subscribers on half of it gave 69,000. The profile is flat: a quarter to a half is the write, and no other line has over 6%.

**Watch lists** (later [reopened](watch-list-grid.md)). Matching all radii in one pass gained under 10% side by side, and was dropped. A compiled loop might reach 0.5 ms a list, but loading numba
took 1.0 s and 120 MB with a warm cache, which every gateway would pay at each start. A plane grid in place of HEALPix would be simpler and faster for one field, but by
arithmetic a hundred times slower for a round whose batches are far apart.

**Predicted columns** (later [built with integers](columnar-encoding.md#predicted-fields)). `snr` and two errors follow from other fields, and their residuals would save about a sixth of the bytes. A client whose floating-point mode
differs would decode wrong values without noticing.
