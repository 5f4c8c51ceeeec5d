# Detecting link failures

One TCP stream on a saturated lossy link can be silent for over a second, so its silence is weak evidence. Heartbeats
therefore rotate over several control streams, a byte on any stream counts, and a node does not count time during which
it was not running. UDP heartbeats would avoid TCP's back-off, but need their own authentication.

We expected to need an echo of the peer's silence for one-way cuts. It was unnecessary: the side that hears nothing
resets its streams, and the reset travels in the working direction. On a saturated 10 Mb/s link with 150 ms and 1% loss,
both ledgers knew of nine cuts (two-way, forward and reverse) after 2.11 to 2.34 s (load average 68 on 32 cores).

Unprovoked channel failures still occurred: one in each of five runs at load 68 to 110, five in a run with 32 relays on
one machine, and two when a saturated link fell from 1,000 to 10 Mb/s. We did not establish the cause of each. After
the first we gave non-partner channels three control streams instead of two, which did not remove them.

## Stalls

Every silent cut in the middle of an image cost the whole 2 s timeout before base published, and the image's chunks then
filled the other route just ahead of the batch.

| Option | Verdict |
| --- | --- |
| A shorter `link_timeout_s` | Not tried. A false timeout closes up to 36 streams and moves files, and they already occur at 2 s. |
| Send every batch on every route | Not built. It occupies the 10 Mb/s links for each image, and does not make base publish sooner. |
| A second state, *stalled*, after 2.5 heartbeat intervals (0.625 s) | Chosen. It closes nothing and moves only messages, so a false one costs little. |

One lost heartbeat leaves a gap of at most 0.6 s, and a link is stalled only when all its channels are. Stalled links
stay in use where there is no other route, so a starved host loses no message. In a one-way cut the side that still
receives hears its peer for some time longer, so it adopts the other end's report, which arrives over any other path.

By itself this took the slowest image of `link-faults` from 6.38 to 3.69 s (journal/decisions/headline-latency.md).

The first version had a bug that only the timing showed. A relay gave its ledger the first report of a remote link, and
that could be an old one from a channel that was itself stalled. After an ocean cut main therefore believed in the route
through archive until the timeout, and kept its subscribers. Now one report of a stall outweighs the others.

The price: a gateway reports that it is not current when all routes have been silent for 0.6 s, so an ocean outage of
0.6 to 2 s now moves its subscribers, where before they waited.

## Reconnection

Keeping streams through an outage would leave them in exponential back-off, so a failed channel closes all of them.
Connection attempts overlap every 0.2 s, and the whole pool is dialed as soon as one succeeds. Damping applies only
to sessions shorter than the timeout. A 1 Gb/s link that is up for 10 s in every 20 carried 737, 757 and 746 Mb/s
while up (load 59): 75% of the line rate, and 78% of the 955 Mb/s that headers and loss leave.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

Heartbeats rotate over a channel's control streams, and a byte on any stream counts as one. A channel goes down after `link_timeout_s` of silence, or when
its last control stream closes (a killed peer). Time during which the node itself was not running does not count as silence. A shorter silence makes it *stalled* until its next byte:

| Channel | Heartbeats in `link_timeout_s` | Stalled after, by default |
| --- | --- | --- |
| Between partners, or on a link where either end has no responsive partner | 20, or 8 if the timeout is below 2 s | 0.35 s |
| Any other | 8 | 0.625 s, or when its whole link has been silent for 0.35 s |

A link is stalled when either end finds all its channels stalled. Messages then take another route if there is one, urgent
fragments in flight are sent again on it, and `base` fails over. Files move only when the link goes down.

A second after its last transfer, a channel is idle: its heartbeats are empty frames, with `Feedback` every 2 s, and need no other timer.

When a channel goes down, its streams close, except that partners on a long link *park* their idle data streams for up to 15 s. Unacknowledged message fragments are routed again, and unacknowledged chunks
go back to custody. The dialer then tries every 0.2 s (0.1 s for a partner). Each consecutive session that works for less than
`link_timeout_s` doubles the wait before the next one, up to 3.2 s.

Any other stream fails alone, and the dialer replaces it. A data stream that has delivered no transfer for 1 s, or for three times the channel's mean
up to 16 s if that is longer, is *overdue*. Its oldest chunk is then sent again on another stream, as a *hedge*. The overdue stream is closed if it still
delivers nothing in four times the hedge's delivery time or the mean, and at least 1 s. A slow link delays the hedge too, so its streams stay open.
While a hedge is unacknowledged and the channel is busy, no other starts until the channel has delivered four times its unacknowledged bytes.

Handshakes take at most 5 ms of each iteration of an event loop, and a channel opens fewer streams at once when they are slow, so they cannot delay heartbeats.

After a brief cut, a relay resumes the requested files if the peer returns within 10 s. On Linux 6.15 or later, surviving streams retransmit within 1 s.
A link below 40 Mb/s first opens the streams for chunks and then four a second, and is probed at most once a minute.
Once the peer's host answers, the next session starts on the parked streams, without a handshake. For a minute, a fast link then keeps as many spare streams as it uses,
and opens their TCP windows in the first 2 s. A repeated cut therefore costs about 1 s of the link's rate. A first or longer cut, or one that resets the connections, costs about 2 s.

## Faster heartbeats on links

In a trace of `link-faults`, `base` proposed 0.66 to 0.72 s after each cut, and the batch then needed 0.6 s on the backup. So
the stall was the largest stage of the slowest images. Channels on links now send 20 heartbeats in a timeout instead of 8, and
stall after 3.5 intervals: 0.35 s instead of 0.625 s, which also tolerates one more lost heartbeat. `Feedback` announces the
threshold, so a peer of the previous release keeps the old one.

One run on a machine with a load average of up to 147 on 32 cores tested for false stalls. Each relay at `base` counted 32 to 35
channel stalls where the cuts explain 20, but no healthy image failed over, because a link stalls only with all its channels.
The gain of 0.275 s is by construction: it was not timed on an idle machine.
