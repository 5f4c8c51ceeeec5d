# A stream that stops, and a link that completes no image

The [night of release 0.5](whole-night.md) showed both. Runs used `benchmarks/transport.py` on a packet-level link with 150 ms and 1% loss, on a shared machine (load 35 to 60).

## Why the stream stopped

`ss` had shown a BBR bandwidth of 0, no round trip, and one transmission every few seconds. Linux fixes a socket's next send time when it sends a segment:
the segment's size over the pacing rate. A higher rate does not advance that time. The night's machines had an MTU of 60,000, and the
[throttle](racing-messages.md) gave each stream about 1 kB/s, so one segment stopped a stream for a minute. Window probes bypass pacing, but carry the future time
as their timestamp. They give round trips of zero, which BBR discards.

`collapse --changed-rate-mbps 10 --mtu 60000 --relays 4` reproduces that: 16 s after the link's recovery, streams still showed `bw:0bps,mrtt:0`, and the image took 12 s
more. A pacing limit now allows at least one segment in 0.4 s, which changes nothing at an MTU of 1,500. No such stream remained. The price is that the throttle does
nothing on a 10 Mb/s link with that MTU, whose queue holds one packet: the batch took 23 s instead of 4.4.

## Streams that stop for any other reason

| Option | Verdict |
| --- | --- |
| End the session when a transfer is unacknowledged for 60 s (b31a3bd) | Replaced. A stopped fresh chunk pauses the site's bulk for that minute, and 20 MB in flight at a collapse to 2 Mb/s need 80 s, so a working link would be reset. |
| Watch TCP's count of acknowledged bytes | Not built. It cannot see through a proxy, a trickle counts as progress, and an overflowing queue stops streams for seconds. |
| The receiver reports progress on each frame | Not built. It needs a new field, and a threshold for a trickle. |
| **Send the overdue chunk on another stream, and close the first only if that was four times faster** | Kept. The comparison needs no knowledge of the link. |

`stream --image-mb 20` paces one stream at 10 bytes a second before each image. The images took 1.12, 1.30, 1.37 and 1.57 s, with no channel failure. At 2 Mb/s, a minute
with a queue of 2 s closed no stream, and a minute in which 46% of the packets overflowed closed one.

With the queue of 2 s, sessions still ended three times a minute, because a control stream reached `TCP_USER_TIMEOUT`. The probable cause is that the
retransmission timeout is capped below that round trip. A session now outlives any stream but its last control stream.

A first version repeated unanswered hedges every 16 s. In a model of a 10 kB/s link with chunks of 1 MiB, they took the whole link. The interval now doubles without a limit.

Streams were also closed on healthy, busy links. Since a00b7d0, the timeout is at least four times the channel's mean delivery time, however fast the hedge was. At 0d7d944,
no stream was closed in 12 GB at 10 Gb/s on an overloaded host, in two runs of images beside bulk at 1 Gb/s, or in four minutes at 2 to 10 Mb/s with cuts.

## An overloaded link

Images came every 1.17 s and needed 1.6 s of the link. Each was fresh until `base` published it, and by then the next one was fresh. So each image got 70% of its bytes, and the backlog got
nothing. The same happens at the real cadence when images are demoted at their deadline.

| Option | Verdict |
| --- | --- |
| Finish an image that has started | Not built. Each relay would skip different images, and an image needs all of them. |
| Suspend the precedence of fresh images for a time | Not built. A recovered link would wait for the timer, and pauses of bulk would idle the link meanwhile. |
| **An unfinished image lends four times its bytes to the oldest images, in the fresh class** | Kept. All relays agree on the oldest image, and a fast link repays the bytes quickly. |

## Streams that are replaced without a fault

The run on 60 machines logged about 70 replacements. In about 20 runs of a mosaic beside small images on five shared cores, we saw them on the 10 Mb/s links at the start of a backlog (up to 14 streams at once, MTU 9000), and once on `summit-base`.
`ss` showed an overflowing queue in both places: a slow stream had retransmitted 31% of its bytes on the first and 15% on the second. We therefore think that the replaced streams were in TCP's back-off, and that a loaded host alone does not cause it; no
stream was examined at the moment of its replacement. The rule is unchanged, because a replacement costs a handshake and one repeated chunk. [K606](../bugs/storage/k606-small-images-wait-in-the-channel.md) removed the surplus streams of a short link with one or two relays a site.
