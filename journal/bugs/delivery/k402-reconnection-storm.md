# K402: A site's return started a reconnection storm that did not end

**Symptom.** With 30,000 library subscribers on the cluster's own 32 cores, the return of `main` led to 5,000 handshakes a second for minutes. Its
gateway did not answer `/healthz`, and six of 15 batches never reached everyone. [The earlier round](../../decisions/reconnection-storms.md) had made
handshakes cheaper, and left their causes.

## Causes and changes

| Cause | Change |
| --- | --- |
| A move closed the old connection, so each move cost a new standby handshake. Under load, handshakes delayed batches, which caused moves. | The stream runs on the standby WebSocket, and a move exchanges the two roles. |
| A stream was closed after 10 s of silence, a standby after 12.5 s, and an attempt after 10 s. | These grow with the advertised load. TCP keepalive still finds a dead host in 10 s, and the kernel answers it for a busy gateway. |
| A busy worker held back the periodic messages of its standby connections together with the announcements. | It always sends its status. |
| Retries waited at most 1.5 s, and any connection that lasted 1.5 s reset the delay. | Each gateway has a jittered, doubling delay, which only 60 s without a failure resets. `Retry-After` is respected. |
| A starting gateway answered 503, and aiohttp closes the connection of a refused WebSocket. | The request waits until the gateway is ready. |
| Optional standby connections and returns ignored deliveries. | They wait for a delivery, for a late timer on the subscriber's host, and for the gateway's `return_after_s`. |
| The newest handshake went first, so a health check that was not served at once was never served. | Clients with and without a session ticket alternate. Subscribers that reconnect offer one. |

Longer delays alone were not built: each move would still cost a handshake, so the moves would have had to become slow. Refusing optional connections
with 503 was rejected again, because the refusal follows the handshake. A queue for each source address would not separate a health check from
subscribers behind one address.

## Figures

`benchmarks/reconnection_storm.py --replay-fraction 0.001 --interval-s 8`, main killed and restarted. Gateways and subscribers share four cores of a
shared machine with a load average of 70 to 120, on loopback with TLS. Each row is one run, and equal work varied by half between runs. The changes of the
first six rows above were measured only together. "Grouped" adds the stream groups, the columnar form and pyOpenSSL (2ed0e747), so its times are not this fix's gain.

| Subscribers, workers a site, load processes | Version | Handshakes each, outage and return | Last subscriber, s | Missing deliveries | Failed health checks |
| --- | --- | --- | --- | --- | --- |
| 4,000, 2, 4; up to 100,000 alerts | Before | 2.44 | 1.4 to 12.8 | 0 | 0 of 288 |
| | After | 1.01 | 1.4 to 17.1 | 0 | 0 of 302 |
| | Grouped | 1.01 | 1.0 to 6.9 | 0 | 0 of 226 |
| 8,000, 1, 2; up to 40,000 alerts | Before | 2.29 | 4 to over 86 | 1,028 | 0 of 220 |
| | After | 1.03 | 5 to 43 | 0 | 0 of 268 |
| 8,000, 1, 6 | Subscribers of 0.6.0, new gateways with one handshake stack | 3.04 | never | 1,187 | 8 of 18 |
| | The same with two stacks | 2.43 | 5 to 29 | 0 | 0 of 178 |
| | After, two runs | 1.01, 1.00 | over 54, over 85 | 8,639, 201 | 2 of 126, 0 of 166 |
| | Grouped | 1.00 | 1.9 to 11.5 | 0 | 0 of 236 |

A delivery is missing if it had not arrived 20 s after the last interval. I never reproduced the endless storm at this scale: the old version made 1.8 to 3
handshakes a subscriber. The case of 30,000 subscribers has not been run again.

The two bad runs of "After" looked like subscribers moving back and forth, now that moves are free. The gateways' counters showed under two moves a subscriber and
saturated cores: the load exceeded the capacity. Some streams then waited 85 s (K500, open) while most were two or three batches behind. I suspect the scheduler, in
which cheap filters overtake costly ones, and did not establish it. The grouped version has the capacity, so it does not show whether that remains.

Two alternating runs of a takeover by 4,000 subscribers took 2.2 and 2.1 s before, and 2.5 and 1.9 s after. A connection costs the gateway 1.75 ms instead of
1.39. Four batches of 100,000 alerts cost 1,000 subscribers 18.6 core-seconds in WebSocket messages, and 18.9 in HTTP chunks.

Subscribers of 0.6.0 first seemed to get wrong alerts. They get an earlier schema than the benchmark's oracle encodes. Run by 0.6.0 itself with
`--gateway-python`, the benchmark found no problem (300 subscribers).

## What the tests on a virtual clock found

`tests/client/test_reconnection.py` runs the real client against the gateway's real WebSocket states and announcer. It found three faults in my first version.

- At ten batches a second, a subscriber of two slow gateways moved 14 times in 20 s. The penalty was the time until any batch arrived, and an older one always
  did at once. It is now the time until a batch for which the subscriber moved, and it decays by time instead of by batch.
- The probe before a return opened its own connection, which bypassed the spreading of the standby connections.
- A stream and its standby waited for the same delay, and then both connected to the same gateway.

**Limit.** A stream over plain HTTP, through a proxy without WebSockets or at a gateway of 0.6.0, still pays one handshake for a move.
