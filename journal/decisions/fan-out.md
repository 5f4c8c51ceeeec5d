# Fan-out to 5,000 subscribers

Figures are from a shared 32-core machine with a load average of 25 to 120, so CPU times and side-by-side pairs mean more than
wall times. "One worker" is `benchmarks/fanout.py --subscribers 625 --workers 1 --load-processes 1`, an eighth of the load.

## Encoding

A batch of 10,000 alerts is 838 KB of Avro.

| Step | CPU | Bytes |
| --- | --- | --- |
| Avro records through Python objects and fastavro | 156 to 172 ms | |
| numpy record layout, once per detector | 21.5 ms | |
| numpy record layout, once per batch (chosen) | 10.6 ms | |
| Unfiltered block, deflate level 1 | 19.8 ms | 414 KB |
| Unfiltered block, Zstandard level 1 | 9.4 ms | 397 KB |
| Unfiltered JSON event, plain / gzip | 8 / 46 ms | 2,939 / 800 KB |
| 1,000 filters, masks only | 105 to 129 ms | |
| 1,000 filters to blocks, deflate / Zstandard | 721 / 359 ms | |

The binary stream is an Avro container with a constant sync marker, so one compressed block serves every connection with the
same filter, and the cursor goes in a block of its own. Deflate is the default because every Avro reader has it; the client
library asks for Zstandard. With one worker the standard mix cost 0.30 CPU-seconds an image. TLS writes were 27% of the
profile, compression 10%, and no other line was above 5%.

## TLS transport

The guess was that uvloop's TLS buffers would break the limit of 150 KB a connection, and that writing directly to a
non-blocking `SSLSocket` would also be faster. Both were run side by side with one worker, writing 32 KB slices. Memory is the
growth of the gateway's resident set per connection, caches included and kernel buffers excluded.

| | uvloop TLS | `SSLSocket` |
| --- | --- | --- |
| Unfiltered, CPU-seconds an image (3 runs) | 0.52, 0.50, 0.54 | 0.65, 0.51, 0.62 |
| Unfiltered, KB a connection (3 runs) | 111, 111, 110 | 95, 101, 101 |
| With stalled and replaying readers, KB a connection (1 run) | 232 | 108 |

The guess about speed was wrong: the direct transport makes a system call per TLS record and costs up to a quarter more. The
guess about memory holds only with stalled and replaying readers; slicing alone fixes the rest. uvloop ran with its default
write limits, and lower ones were not tried. The direct transport stays, for that memory and because it can schedule handshakes.

## Reconnection storms

The first failover run collapsed. This host's OpenSSL configuration prefers P-384, and a handshake costs the server 4.6 ms
(0.8 ms with X25519). A worker ran all of its handshakes in one iteration of the event loop, which on the loaded machine lasted
over 10 s, and the supervisor killed healthy workers as hung. Handshakes now run from a queue for 20 ms per iteration, and a
connection that the client has closed is dropped before any key exchange. The gateway does not override the host's choice of
groups: that is the operator's policy, and pinning one curve would exclude post-quantum groups.

Failover from a paused gateway still took 26.4, 26.5 and 17.3 s. The client abandoned each probe after 2 s, which wasted its
position in the queue. With a 10 s timeout, run side by side, it took 10.4, 9.9 and 9.4 s.

## Failover with many gateways

Two whole nights showed what one gateway a site had hidden.

| Observation | Cause | Change |
| --- | --- | --- |
| After an outage all subscribers stayed at one site | Nothing moved them back | Each returns to its first URL after a random 20 to 60 s, between batches |
| A failover put 2,500 subscribers on one gateway | Only advertised URLs were shuffled, not configured ones | All but the first are shuffled |
| With base dead, every subscriber had a connection to every gateway | Each polled them all every second, and a slow reply started another handshake | One gateway a site, with back-off to 4 s. The siblings of a cut-off gateway are tried after 5 to 30 s. |

Four gateways a site and 5,000 subscribers on 11 cores of a busy machine. Every link is cut for 10 s, and the figure is the
latency of the image read out 1 s after that. Two runs each.

| Client | Seconds |
| --- | --- |
| Polls every gateway | 27.0, 19.2 |
| Shuffled, and one gateway a site | 17.3, 25.7 |
| Also back-off, delayed siblings, and 4 s before giving up on a known gateway | 7.7, 13.6 |

I expected the second row to suffice. Here the subscribers share cores with the cluster, which exaggerates their cost.
The price of the back-off: after a long outage of both sites, if only the other site recovers, a subscriber notices up to
6 s later.

When a whole site fails in the middle of an image (`site-failure`, two runs, 11 cores), the last subscriber has that image
2.1 and 1.9 s after readout if main is killed, and 2.8 and 3.0 s if it is frozen. The image during main's restart on the
same cores took 7.2 and 5.8 s.

## The first image, and bursts

With 5,000 unfiltered subscribers the first image took twice as long as later ones, and four times on another machine.
During it each load process grew by 770 MB and each gateway worker by 50 MB. With the load processes' heaps touched in
advance, the first image took 0.82, 0.76 and 0.84 s instead of 1.39, 1.34 and 1.32 s (alternating, 11 cores); later images
take 0.6 to 0.7 s. So most of it is page faults in the load generator, which was left as it is.

Fifteen batches at once, two of them crowded (`fanout.py burst`), take 4.7 and 4.6 s on five workers. I suspected that
the caches thrashed. They do not: a batch costs 1.5 core-seconds, as it does alone. The remedy is to keep all gateways in use.

## Slow readers and replay

A stream has no queue. After 2 s without progress it releases its payload and keeps an offset; encoding is deterministic, so it
can continue later. `TCP_NOTSENT_LOWAT` bounds the kernel's share. The first version ended such streams: a timeout cancelled
aiohttp's drain future, and the next drain awaited the cancelled future. A test with a stalled reader found it.

Replay runs one batch per loop iteration and pauses for up to 1 s while a fresh batch goes out.

## Brokers

An image's packets are 780 MB. At first the main process cached cutouts and pickled them to each worker that asked. With 7
brokers, pickling was the largest Python item in its profile and the benchmark's packet count failed. Reconnections are the
likely reason, but that was not confirmed. Now the main process writes each cutout once to a 1 GiB ring in a shared anonymous
file, and workers read it from there. The same run then passed, with the last broker at 35.7 s (load average 68).

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

Mock ledgers, real gateways and library subscribers share one otherwise idle virtual machine, on loopback with TLS. Latencies **start at
the commit**, not at readout, and every delivery is checked.

`gateway_failover.py` fails the subscribers' gateway just before a commit. Each of two sites has one gateway, and each of the 189
detectors has two warnings. Each cell is the range of three runs, and on 8 cores the two versions ran alternately.

| Commit to the last subscriber | 1,250 subscribers, 8 cores, 8f7cb6c | The same with 0.4.0 | 5,000 subscribers, 32 cores, 6b44f0a |
| --- | --- | --- | --- |
| Healthy, median of four images | 0.28 to 0.34 s | 0.79 to 0.99 s | 0.37 to 0.66 s |
| The gateway is paused | 0.80 to 0.83 s | 3.10 to 3.34 s | 0.89 to 1.19 s |
| It is cut off from its ledger | 0.87 to 0.96 s | 3.63 to 4.01 s | |
| It runs for 5% of the time | 0.79 to 0.87 s | 25.3 to 27.9 s | |
| It is killed | 0.30 to 0.35 s | 0.95 to 1.18 s | |

The 8-core runs have `--subscribers 1250 --workers 3 --load-processes 4`. With 5,000 healthy subscribers, the last follows the first by 0.29
to 0.40 s, against a target of 0.3 s. In the slowest run, whose host was short of CPU time, it followed by 0.44 to 1.11 s.

`reconnection_storm.py --fault pause --gateways 3 --workers 4` pauses the gateways of `main` 50 ms after a commit, under 15,000
subscribers with 5,000 distinct filters, of which 10,000 replay 20 batches. The two versions did not run alternately.

| 32 cores | Three runs at 6b44f0a, with `--images 3 --return-images 0 --settle-s 10` | One run at 010e2e3, before standby announcements | Target |
| --- | --- | --- | --- |
| The interrupted batch at its last subscriber | 4.30, 4.45, 4.53 s | 4.80 s | 8 s |
| Later batches, at most | 1.75, 1.20, 1.27 s | 1.09 s | 8 s |
| Handshakes a subscriber during the outage | 0.63, 0.74, 0.71 | 0.60 | About 1 |
| Duration of the replay | 32.2, 25.3, 25.0 s | 23.2 s | 60 s |
| Gateway CPU time a connection | 2.90, 2.20, 2.18 ms | 1.85 ms | 3 ms |
| `/healthz` answers after the resumption | 0.51, 0.75, 0.54 s | 0.68 s | |

The Python client chooses the X25519 key exchange. On a host whose OpenSSL prefers P-384, other clients cost about 5.5 ms a connection.

| Measure, loaded machine | Result | Release 0.3.0 | Method |
| --- | --- | --- | --- |
| Gateway CPU time an image | 0.24, 0.27, 0.28 s | 0.21, 0.23, 0.25 s | `fanout.py standard --subscribers 625 --workers 1`, side by side, ~010e2e3 |
| Commit to an ordinary subscriber, beside another token's costly filters or replays | At most 0.28 s | 1.3 to over 20 s | `costly_subscribers.py`, one run of six cases, ~7f2cef5 |
| Commit to the last of 1,000 [watch lists](watchlists.md) of 10,000 positions across the sky | 0.22 to 0.34 s | | `watchlists.py`, 8 workers, ~309350f |
| The same with all positions in one field | 0.69 to 1.1 s, and 1.9 to 3.7 s at a load average of 137 | | The same |
