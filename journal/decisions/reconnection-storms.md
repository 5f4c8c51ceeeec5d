# Reconnection storms

With 15,000 library subscribers on one 32-core machine, two thirds of them replaying, main's death gave five TLS handshakes per
client. The last live subscriber had the next batch after 53 s, the restarted gateway answered `/healthz` after 36 s, and the
replays were unfinished minutes later. `benchmarks/reconnection_storm.py` reproduces the case and checks every delivery.

"Loaded" figures are from a shared 32-core machine with a load average of 35 to 110. Only their CPU times mean much.

## Causes

Reading the code gave six, which feed each other.

| Cause | Effect |
| --- | --- |
| The host's OpenSSL prefers P-384 | Each handshake costs both ends over 3 ms. |
| A client tried the next gateway after 1 s, and cancelled the losers | A slow gateway multiplied the handshakes. A cancelled probe also closed the standby connection. |
| Timeouts counted the client's own stalls | A busy client reconnected, which made it busier. |
| A replaying stream chose its next batch only once it had its turn | The live batch waited behind every other replay of the token. |
| Replay turns were first in, first out | Twenty batches do not fit in a worker's cache of eight, so streams at different positions evicted each other's batch. |
| A stalled replay queued for a turn in the middle of a batch | It could send no heartbeat there, and the client took that for a dead gateway. |

## The handshake

CPU time of one handshake in memory, with a P-256 certificate and OpenSSL 3.0 (60 each, loaded).

| Key exchange | Client, ms | Server, ms |
| --- | --- | --- |
| P-384, full | 3.5 to 3.9 | 3.1 to 3.4 |
| P-384, resumed | 3.4 | 3.5 |
| X25519, full | 0.81 | 0.43 to 0.50 |
| X25519, resumed | 0.30 | 0.32 |

The plan was that session resumption would remove the cost. It does not: TLS 1.3 repeats the key exchange on resumption, and that
is nearly all of it. The group matters seven times more than resumption. Tickets cost little (0.03 ms each), and one is sent.

[fan-out.md](fan-out.md) rejected a fixed curve, because the groups are the operator's policy and a fixed curve excludes
post-quantum ones. Python 3.11 can neither read nor reorder the list, only replace it with one curve. The client therefore reads
the host's list from a ClientHello that it writes to memory. It restricts itself to X25519 only if the list allows that, prefers
something slower, and has no post-quantum group, so a stock OpenSSL is never touched. The gateway's list is unchanged. On such a
host, curl and 0.3.0 clients therefore still cost the gateway about 5.5 ms a connection.

The fallback for a gateway without X25519 first waited for the alert `handshake_failure`. Its test failed: an asyncio server closes
the connection without sending the alert. A reset now counts too.

Workers can only resume each other's sessions with the same ticket keys, which Python cannot set. The options were a `ctypes` call
on a pointer read from inside `SSLContext`, or to fork the workers after the context exists. The fork server was chosen, because it
also imports the modules once instead of once per worker while the storm competes for the cores. Tickets do not survive a restart.

Handshakes wait in a stack, not a queue. Under a backlog a queue serves the clients that are about to give up, and makes a health
check wait for all of them. Answering 503 instead was rejected without a trial: it comes after the handshake, which is the
expensive part, and sends the client to do another one elsewhere.

## Replay

Turns are granted to all waiters for one batch together. Always taking the earliest batch merges replays fastest, but one replay of
a whole night would starve the rest. Taking the oldest group never merges them. The queue alternates between the two. A fresh batch
cancels a stream's wait, and the rest of a partly sent batch is then charged to the token's urgent account.

1,800 subscribers on two workers a site, 1,200 of them replaying, main killed (loaded, one run each, all changes together):

| | Before | After |
| --- | --- | --- |
| Gateway CPU a connection | 5.6 ms | 2.0 ms |
| Replay of 20 batches | 8,247 deliveries missing after 66 s | complete in 35 s |

## The client's own stalls

After a stall, the timer and the data are ready in the same iteration, and `asyncio.timeout` cancels the read although the data is
there. One further grace period would fail on two stalls in a row, and a periodic tick would wake 15,000 streams several times a
second. `StallTolerantTimeout` is a chain of timers that each take 70% of the remaining time. A stall completes only one of them,
and the first outlasts the heartbeat interval, so a healthy stream still has one timer per read.

The first version opened a new standby connection 2 to 10 s after a failover. With main paused that made 1.62 handshakes a
subscriber during the outage, one of them with the frozen site. The attempt now waits 20 to 60 s.

## Leaving an overloaded gateway

Three signals were considered. The client's own latency includes its slow link and its slow loop. One figure for the whole gateway
makes all of its subscribers act alike, which is a stampede. The delay of each stream inside the gateway moves only those that are
served last, so the gateway sheds its excess and keeps what it can serve. Its price is that a saturated uplink stays invisible.

After one delayed batch a subscriber moves with probability (1 - other delay / own delay) / 2, which would equalize two gateways.
After two it always moves, if the other's delay is under half. A hold-down of 5 to 10 minutes prevents oscillation.

With `--fault throttle`, main runs for 5% of the time (600 subscribers, one worker a site, loaded, one run):

| Batch | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Last subscriber, s | 9.1 | 5.5 | 1.1 | 1.7 |
| Subscribers at main afterwards | 363 | 89 | 89 | 89 |

## Full size

An idle 32-core AMD EPYC machine runs the gateways, mock ledgers and subscribers, on loopback with TLS. Batches have 10,000 alerts,
and one stored batch has 40,000. A tenth of the subscribers are unfiltered, and the rest have up to 5,000 distinct filters and share
one token. Main fails 50 ms after a commit. Each column is one run of commit 010e2e3, in which every delivery was correct. The earlier
version was not run again at this size.

| | Killed | Paused | Killed | Paused |
| --- | --- | --- | --- | --- |
| Subscribers, and those that replay 20 batches | 15,000, 10,000 | 15,000, 10,000 | 5,000, 0 | 5,000, 0 |
| Gateways a site x workers | 1 x 12 | 3 x 4 | 1 x 12 | 1 x 12 |
| Commit to the last subscriber, interrupted batch, s | 2.21 | 4.80 | 0.79 | 2.16 |
| The same for later batches, at most, s | 1.00 | 1.09 | | |
| Handshakes a subscriber before the fault | 1.89 | 1.41 | 2.00 | 2.00 |
| Handshakes a subscriber during the outage | 0.11 | 0.60 | 0 | 0 |
| Replay, including the connections and the failover, s | 25.8 | 23.2 | | |
| Gateway CPU a connection, ms | 2.55 | 1.85 | 1.85 | 1.79 |
| `/healthz` after the restart or resumption, s | 1.59 | 0.68 | 1.05 | 0.11 |

Two handshakes are the steady state: the stream and the standby connection. Subscribers that had no standby yet made theirs during
the outage. The return to main is spread over a minute and was not complete when the runs ended. With a pause, up to 2 s of the
latency is the silence timeout. These times start at the commit, so the time from readout to commit comes on top.

A connection's floor is the 0.5 ms handshake. The rest was not broken down, except that the main process takes 0.13 ms.
The replay keeps the subscribers' processes as busy as the gateways.

The second column was run once more at 0d7d944, with standby announcements and `--images 3 --return-images 0 --settle-s 10`. The
interrupted batch took 3.15 s, later batches at most 1.16 s, and the replay 25.2 s. The outage cost 0.53 handshakes a subscriber, a
connection 2.23 ms, and `/healthz` answered after 0.27 s. The CPU time of a connection probably includes more standby handshakes: each
subscriber had made 1.87 handshakes before the fault, instead of 1.41.

## Ordinary fan-out

Gateway CPU-seconds an image for `fanout.py standard --subscribers 625 --workers 1`, four versions side by side, three runs (loaded).

| Version | |
| --- | --- |
| 0.3.0 | 0.21, 0.23, 0.25 |
| Before this work | 0.28, 0.30, 0.31 |
| No turn or timeout objects on the live path, rarer garbage collection | 0.27, 0.27, 0.28 |
| Also `TCP_CORK` around large batches | 0.24, 0.27, 0.28 |

I had blamed the scheduler for the rise since 0.3.0. It is about 5% of the profile. TLS writes, compression, and the joining and
hashing of records are over half, and they grow with the records, which have four more fields. The gain of `TCP_CORK` is within the
noise of these runs.
