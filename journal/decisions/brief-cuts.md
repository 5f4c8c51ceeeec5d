# Goodput on a slow link that drops briefly

The target is 80% of the link's rate during its uptime, where a review had measured 58%. All figures are from a packet-level
link of 10 Mb/s, 150 ms and MTU 1500, with two relays a site, on a shared machine (load 20 to 100). One run each. Headers and 3% loss leave 93%.

## Finding the fault

We first blamed reconnection, and tried cuts of 3 s. They gave 73 to 79%. The fault appeared only with cuts that are
*shorter* than the link timeout, and only in some cycles: the rate fell to 0.7 Mb/s and stayed there for 20 s or more.

A cut makes TCP time out. The timeout repeats every unacknowledged segment, which looked like overflow, so the pacing limit
fell to the rate of the recovery. At that rate a sample has seven segments, so one random loss is overflow again, and delayed
acknowledgements look like a queue, which lets the limit rise by only 1% a round trip.

`transport.py goodput --rate-mbps 10 --loss-percent 3 --flap-s 4`, cuts of 1.0 to 1.2 s, cumulative:

| Change | Median Mb/s of each run | Worst cycle |
| --- | --- | --- |
| TCP's back-off capped at 1 s; a stall does not lower the capacity | 5.8, 5.4, 4.2 | 0.65 |
| A timeout's retransmissions and two losses a sample are ignored | 6.5, 6.2, 6.1 | 1.6 |
| The limit does not fall for twelve samples after a cut, nor below 4 Mb/s a link | 7.2, 6.9 | 5.2 |
| No pacing at all, for comparison | 6.9 | 4.9, and 41% of the packets overflow instead of 6% |

The cap on the back-off alone moved cuts of 1.6 s from 6.9 to 7.6 Mb/s.

## Reconnection

A cut beyond the timeout costs three round trips of handshakes, one for the custody query, slow start, and the partial
chunks that were in flight: about 1.3 s. Two changes, timed only together, gained 0 to 2 points: requested files resume
without a new request, and a slow link opens the streams for chunks before the rest of its pool.

| Option | Verdict |
| --- | --- |
| Keep the streams through an outage of several seconds | Not built. It would save about 0.8 s a cut, but stale socket buffers would race with the chunks that custody has rerouted. |
| Move new chunks to idle streams while others back off | Not built. It would save about 0.4 s on cuts that already meet the target. |

## Result

`goodput.py --rate-mbps 10 --file-count 378 --file-mb 0.32 --timeout-s 110`, ext4, Mb/s of uptime including the first
connection. The S3 peer is curl with eight connections to MinIO over TLS and BBR, which is how the Rubin Observatory moves
its images.

| Loss | Up, cut | Before | After | S3 PUTs |
| --- | --- | --- | --- | --- |
| 3% | 8 s, 1 s | 6.86 (and 6.24 with the reconnection changes alone) | **8.09** | 8.04 |
| 1% | 10 s, 3 s | 7.94 | **8.04** | 7.26 |
| 3% | 8 s, 3 s | 7.29 | 7.51 | 6.17 |

The last row misses the target. At 2 Mb/s with cuts of 3 s, the transport alone reached 62 to 65% before the reconnection changes, and was not measured again.

## Cuts that also reset the connections

A review still measured 57%, with cuts that reset every connection. We did not have its conditions. `goodput.py --reset` kills the sockets at both
ends at the start of each cut, and gave 60% at 2 Mb/s and 73 to 78% at 5 to 10 Mb/s. So the loss grows as the rate falls, which points to bytes and not to round trips.
A count of frames at 2 Mb/s found them: 48 TLS handshakes after each cut, four copies of every ledger heartbeat, a probe in the reverse direction
after each reconnection, and a first window of 1.3 MB a channel that stayed after the queue had overflowed.

A slow link's pool now follows its rate, each relay sends one copy of a small message there, the probe repeats at most once a minute, and an overflow ends the initial window.
These four were timed only together. Mb/s of uptime, overall (from the first dial, with 2.5 s of reconciliation) and sustained; one run of 55 to 60 s each, load 35 to 70:

| Link, loss | Up, cut | Before | After |
| --- | --- | --- | --- |
| 2 Mb/s, 2% | 13 s, 2 s | 1.19, 1.35 | 1.42, 1.55 |
| 5 Mb/s, 3% | 10 s, 2 s | 3.66, 3.84 | 3.68, 3.89 |
| 10 Mb/s, 3% | 12 s, 2 s | 7.83, 8.18 | **8.10, 8.36** |
| 10 Mb/s, 3% | 8 s, 1 s | 7.28, 7.41 | 7.38, 7.53 |

**Only the third row meets 80%.** In the last, headers and loss leave 93%. A new session needs 4.5 round trips to its first stored byte (TCP, TLS, heartbeat, query,
data) and 1.3 more for slow start, and a cut discards 0.3 s of incomplete chunks. That puts the roofline at 79%.

| Tried | Sustained at 10 Mb/s, 8 s up | Verdict |
| --- | --- | --- |
| The first 256 kB resume without a custody query | 7.53 | Not kept. It saves a round trip in a trace, which the runs cannot resolve, and it can send duplicates. |
| 8 or 12 streams for chunks instead of 4 | 7.75, 7.59 | Not kept. No gain at 5 or 20 Mb/s, and more streams leave more incomplete chunks. |

One run reported 24.7 Mb/s on a 20 Mb/s link. The benchmark counted `main`'s second copies, which are new, and now subtracts them. The corrected figure is 15.2.

At 0d7d944, after the pacing of slow links had changed, the four workloads gave 1.41 (1.54), 3.80 (3.97), 7.95 (8.40) and 7.41 (7.63) Mb/s overall (sustained),
in the order of their table. One run of 60 s each, load 28 to 52. None reaches 80% overall, and only the third does when sustained.
