# Idle streams and announcements at a high batch rate

50,000 idle streams cost a gateway 1.5 to 2.5 cores. A write costs at least 14 µs, so one heartbeat a second costs 0.7 cores, and no tuning could reach the target of
0.4. Each standby connection was also told of each batch, which at 22 batches a second is a million messages a second.

## Heartbeats

Silence matters only if nothing else reveals a failure, and a standby announces a missing batch after 0.3 s. The client therefore asks for a heartbeat every 7 s
while it has a current standby, or while every other gateway is reported down. Otherwise it asks for one a second. A timing wheel replaces four visits of each
stream a second. A busy stream had no heartbeats at all, and so no reports on the other gateways. It now has one every 7 s.

Letting the gateway choose, with fast heartbeats for some time after each change, would have worked over plain HTTP. It was not built, because only the client
knows whether it has a standby. Server-sent events and clients of 0.6.0 keep one heartbeat a second, and most of their cost.

## Announcements

| Design | Outcome |
| --- | --- |
| At most one round a second | Used for clients of 0.6.0. It still costs over a core for 50,000, and adds up to 1 s to a failover. |
| Announce only if the subscriber's gateway has not reported the batch to its peers | Not built. It misses a failure of one subscriber's own path. |
| Above one batch a second, pause the connection. The client asks when its stream has had no batch for 0.35 s. | Chosen. A busy stream is its own heartbeat. |

A paused connection gets the newest eight IDs every 5 s, which reveals a gateway that delivers steadily and falls behind. The client also [asks when its lag grows](../bugs/delivery/k590-slow-to-leave-a-lagging-gateway.md).
On a virtual clock a standby costs at most six messages in 20 s at 5, 22 and 100 batches a second, and a pause or a cut costs under 0.4 s at every rate tried
(`tests/client/test_idle_cost.py`). The worst rates are near two a second, where each gap costs a request and an announcement.

A worker used to hold all announcements for as long again as its last delivery had waited. With continuous deliveries that would never end, so the hold is now a minimum age of the batch.

## Figures

`benchmarks/reconnection_storm.py --steady-s`, four cores of a shared machine, loopback with TLS, one run each. The gateways' cores include a fixed 0.05.

| Cores | Gateway with the streams | Gateway with the standbys | Subscribers |
| --- | --- | --- | --- |
| 8,000 idle, before (14 s, apparently without a full garbage collection) | 0.26 | 0.08 | 0.77 |
| 8,000 idle, slow heartbeats and the wheel (60 s) | 0.125 | 0.123 | 0.33 |
| 16,000 idle, also rare full collections (35 s) | 0.149 | 0.157 | 0.70 |
| 500 at 22 batches a second, before | 0.97 | 0.57 | 1.25 |
| The same, after | 1.02 | 0.21 | 1.16 |

The third row extrapolates to 0.36 cores for 50,000 streams on two workers, and 50,000 standby connections cost as much again. That size was not run. Most of the
rest is the TLS write. The 0.21 cores of the last row include the replication of the batches.

My first measurement showed a gain of only a third, and a standby gateway that had doubled. It had caught a full garbage collection, which stopped a worker with 8,000
connections for 0.8 s every 30 s. A process whose last one took over 0.1 s now runs it every ten minutes.

`gateway_failover.py` with 400 subscribers, before and after: paused 0.68 and 0.63 s, cut off 0.66 and 0.68 s, throttled 0.70 and 0.67 s.
