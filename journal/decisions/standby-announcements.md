# Announcements from a standby gateway

The subscriber had a timer for each way in which a gateway fails: 2 s of silence, 5 to 30 s before a wider search, two delayed
batches before leaving a slow gateway, and a hold-down afterwards. With one gateway dead at each site and an ocean cut, the last
subscriber had a batch after 38.5 s.

## Designs

| Design | Outcome |
| --- | --- |
| Shorter timers: heartbeats every 0.25 s, 0.6 s of silence, searches after 0.3 to 1 s | Built as commit 7753449, and measured below. |
| Both gateways send every batch | Not built. It doubles the bytes and the encoding at all times. |
| A long poll for announcements | Not built. It costs a request for each batch and subscriber, and it occupies the connection when the stream has to move. |
| An HTTP stream of announcements | Not built. The move needs a third connection or a handshake, at the worst moment. |
| A WebSocket that announces, and that one message turns into the stream | Chosen: commit 6439a70. The filter is compiled and the watch list uploaded before the failure. |

The move closes the old stream instead of racing it. The old gateway then skips its work, so a site's load is moved and not doubled.
Commit 6439a70 removed the search, the overload relocation, the hold-down and their seven timers from `client/gateways.py`. The
standby has timers of its own, but they only space out handshakes and are not on a batch's path while a standby exists.

## Comparison

`benchmarks/gateway_failover.py --subscribers 1250 --workers 3 --load-processes 4` on an idle 8-core virtual machine, loopback with
TLS, one gateway at each of two sites, and two warnings for each of 189 detectors. The versions ran alternately, three times each.
Times are seconds from the commit to the last subscriber. CPU time and bytes are for one healthy image and its 2 s interval.

| | 0.4.0 | Warnings encoded once (a144197) | Also shorter timers (7753449) | Also announcements (8f7cb6c) |
| --- | --- | --- | --- | --- |
| Healthy, median of a run | 0.79 to 0.99 | 0.32 to 0.33 | 0.28 to 0.35 | 0.28 to 0.34 |
| Paused | 3.10, 3.34, 3.30 | 2.04, 2.38, 2.07 | 0.96, 0.92, 1.01 | 0.80, 0.83, 0.80 |
| Cut off from its ledger | 4.01, 3.98, 3.63 | | 1.17, 1.11, 1.26 | 0.96, 0.87, 0.95 |
| Running for 5% of the time | 25.3, 26.2, 27.9 | | 1.68, 3.00, 2.55 | 0.81, 0.79, 0.87 |
| Killed | 1.03, 0.95, 1.18 | | 0.45, 0.45, 0.46 | 0.34, 0.30, 0.35 |
| Gateway CPU time, s | 1.6 to 2.1 | 1.6 to 1.7 | 1.3 to 1.9 | 1.3 to 1.7 |
| Subscribers' CPU time, s | 2.4 to 3.3 | 0.9 to 1.2 | 1.5 to 1.9 | 0.9 to 1.2 |
| MB | 87.3 to 88.0 | 87.2 to 87.3 | 88.9 to 89.3 | 87.2 to 87.5 |

The last column has announcements instead of the shorter timers. Shorter timers come closer than expected for a dead gateway. They
lose for a slow one, and their heartbeats cost the subscribers 0.3 cores for each thousand at all times. On the internet, a 0.6 s
timeout would also fire on one retransmission.

I had blamed the gateway for the slow fan-out. Most of the gain of a144197 is in the subscribers, which decoded 378 warnings each.
They now reuse the previous batch's list if its bytes are equal, which also helps several subscribers in one process.

On a local cluster with three ledgers and three gateways a site and 100 subscribers (one run), the last subscriber followed the first by
0.02 s when healthy, by 0.28 and 0.43 s when a gateway of each site was paused in turn, by 0.31 s when the ocean was then cut silently,
and by 0.38 s when another gateway was paused during that outage.

## Hedging under overload

| Observation | Change |
| --- | --- |
| On a machine without spare cores, 5,000 subscribers made 3,344, 707, 1,634, 166 and 836 moves in five images, and used over twice the CPU time. One prompt batch had reset the wait. | The time that a batch took at the standby is added to the wait, and decays by a fifth for each prompt batch. |
| In the reconnection storm with three gateways a site, the outage cost 2.5 handshakes a subscriber. | A worker holds its announcements for as long again as its own fan-out took, and a standby that is not needed yet tries one gateway. That gave 1.5 to 1.9. |
| A log of the attempts showed that half of the subscribers then tried the paused site, whose gateways were still advertised as current. | The next standby is chosen 4 s after a move. |
| A restarted gateway got every subscriber's standby handshake within 3 s, and the next batch took 1.1 to 1.5 s instead of 0.5 s. I suspected the load generator's garbage collection; disabling it changed nothing. | The handshakes are spread over a time that grows with the load. |

The storm at a quarter of its size (3,750 subscribers, 8 cores, alternating) after those changes, at bc9d92a:

| | Paused, three gateways a site: 0.4.0 | Now | Killed, one gateway a site: 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| Interrupted batch, live subscribers, s | 3.18, 2.85, 2.74 | 1.43, 1.62, 1.45 | 0.92, 0.98 | 0.80, 0.66 |
| Interrupted batch, replaying subscribers, s | 4.59, 5.36, 4.78 | 3.94, 3.69, 4.29 | 2.66, 2.34 | 2.00, 2.03 |
| Handshakes a subscriber in the outage | 0.37, 0.48, 0.51 | 1.40, 1.43, 1.47 | 0.64, 0.51 | 0.44, 0.50 |
| Replay, s | 23.2, 19.3, 18.3 | 25.2, 23.8, 22.2 | 17.7, 15.1 | 18.3, 17.4 |

The added handshake is the next standby, at a sibling, which 0.4.0 did not open. It is what makes a second failure cheap. Commit 6b44f0a
postpones it for replaying subscribers, and the full-size storm then had 0.63 to 0.74 handshakes. The replay remains about a tenth
slower than with 0.4.0. A full-size run of 0.4.0 beside it failed for a missing dependency and was not repeated.

## Handshakes in a thread

Commit 8980bec accepted connections and ran their handshakes in a second thread of each worker, and was reverted.

| 8 cores | Thread | Event loop |
| --- | --- | --- |
| Last of 400 subscribers of one worker, while four processes make P-384 handshakes (0.18 s without them), 14 batches | 0.17 to 0.27 s | 0.18 to 0.27 s, once 0.66 s |
| The next handshake after 1,000 reset connections | 0.03 to 0.05 s | 0.05 s |
| Storm, killed: gateway CPU time a connection | 2.24, 1.72, 2.30 ms | 1.68, 1.47, 1.78 ms |
| Storm, killed: the interrupted batch at the last live subscriber | 1.17, 0.68, 1.21 s | 0.66, 0.70, 0.76 s |
| Storm, killed: the replay | 18.8, 15.8, 19.5 s | 16.7, 14.8, 18.0 s |

The handshake queue already yields to fresh batches, so the thread gains about 0.04 s in a flood. It loses more than that in a storm,
probably because both threads release the interpreter lock at every system call and then wait for each other.

## A gateway's own ledger

A gateway followed only its own site's ledgers while they claimed to be current. If one advertised a batch and then sent nothing, the
gateway asked the same ledger again without end. It now also watches the nearest other site, with a request slot of its own, and only
for the two newest batches, so that a backlog still crosses the ocean once.

## Figures at 0d7d944

This commit includes the earlier standby connection (a958428) and the cheaper filters and envelopes (da41654). Neither was timed by itself
here. Each row is one run of `gateway_failover.py --fault FAULT --settle-s 5` with 5,000 subscribers on an idle 32-core machine.

| Fault | First to last subscriber, four healthy images, s | Commit to the last: healthy median, s | With the fault, s |
| --- | --- | --- | --- |
| `pause` | 0.93, 0.37, 0.34, 0.36 | 0.48 | 1.00 |
| `cut-off` | 0.38, 0.35, 0.32, 0.33 | 0.43 | 0.92 |
| `throttle` | 0.39, 0.31, 0.28, 0.32 | 0.40 | 0.91 |
| `resets` | 0.35, 0.33, 0.28, 0.29 | 0.38 | 0.35 |

The spread is the same as at 6b44f0a, and its median of 0.34 s misses the target of 0.3 s. The 0.93 s was the machine's first image. An image
and its interval cost the gateways 3.3 to 4.2 core-seconds, and the subscribers 4.7 to 6.6 in 16 processes, which is 0.3 to 0.4 s in each.

With 50,000 subscribers on 8 gateways of 3 workers (the script's example, with `--settle-s 15 --images 3`, one run), the healthy images took
6.6, 3.7 and 3.1 s from the commit. The image with a paused gateway took 3.65 s and moved 6,368 subscribers, and the next took 3.0 s. The target
of 3 s is missed. The limit is the shared machine's CPU: an image and its 6 s interval cost the subscribers 106 core-seconds and the gateways 45,
which is 4.7 s of all 32 cores.

A second failure is cheap only once the subscribers have their next standby. With 1,250 subscribers on 10 cores, the standby gateway was paused
4 s before the active one (`--gateways 2 --interval-s 4 --dead base-gateway-0`), and the last subscriber had the batch after 3.35 and 2.73 s instead
of 0.27 s. By the timers, peers advertise a silent gateway for 2.5 s, and at that load the new handshakes are spread over another 2.3 s.
With 10 s between the two failures it took 0.54 s. When the active gateway was paused first, and a gateway that took over 4 s later
(`--dead main-gateway-0 --target base-gateway-0`), it took 0.46 s (one run each).

On a local cluster with three gateways a site, `tiny` frames and 100 subscribers (loaded machine, one run), a paused gateway of `main` added
0.3 s to the last subscriber's 0.7 s. With that gateway still paused and the ocean cut, an image took 0.18 s. It took 0.52 s when the busiest
gateway of `base` was paused, and 0.61 s when the next was paused 8 s later.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

`image_ids` names the fresh batches that the client's cursor lacks, each once, and at most the newest eight. A batch is announced 0.3 s after it reached the gateway (0.54 s if it is small), and not
before twice the time in which the worker served its own streams (or that time plus 1 s), so an overloaded gateway attracts no subscribers. A message also comes at the start,
when `is_current` changes, and every 5 s. A client whose own gateway works should not move here for `return_after_s`.

Above one batch a second, IDs come only once a second. A client that has ever sent `stand_by` gets `is_paused` instead, and IDs only every 5 s.
It sends `stand_by` again when its stream stalls or its lag has grown by 1 s, and gets the missing IDs at once.

| Event | The client |
| --- | --- |
| The standby has had a batch for 0.3 s (2.3 s for packets) that the stream has not begun, or an announced batch stalls | Moves to the standby, at most once for an image. |
| The connection fails, a batch fails its digest, or the gateway is silent for 2 s or is not current | Moves to the standby, or tries the other gateways in turn. A silent connection stays open while the gateway's host answers, for 10 to 70 s by the gateway's load. |
| The standby is slow or silent too | Waits longer before each further move. |
| Your own program blocks the event loop, or is suspended | Stays, because that time does not count against the gateway. |
| The site of its first URL is current again, or a gateway of the same site has much less load | Moves there between two batches, within about a minute, unless that gateway is overloaded. |
| No gateway answers, a reverse proxy answers in a gateway's place, a gateway's certificate has expired, or a gateway's clock makes the token expire early | Retries without limit, and logs a warning every 30 s. The random delay for each gateway doubles up to 8 s (1.5 s if it refuses connections), grows with its load, and respects `Retry-After`. |
| The filter or cursor is invalid | Raises `InvalidInputError`. |
| The token is invalid, expired or revoked, or the CA is wrong for every URL | Raises `AuthenticationError`. |

A single request, such as `fetch_batch`, also goes to the next gateway if the first has not answered within 1 s (5 s for a search).

## Later changes

A move now [keeps the old connection](../bugs/delivery/k402-reconnection-storm.md) as the standby, and announcements [pause at a high batch rate](idle-streams.md).
