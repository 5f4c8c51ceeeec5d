# Small batches do not wait behind a large one

## Problem

On [separate machines](whole-target.md), a batch of 40,000 alerts needed 6 to 9 s from the first to the last subscriber. A stream was ordered, so every small batch of that time was late too.
One machine reproduces it: `fanout.py small-mosaic --alert-factor 4 --subscribers 1000 --workers 2 --load-processes 3`, in a network namespace whose loopback has
`tbf rate 560mbit burst 1mb latency 100ms`. That is each subscriber's share of those hosts' 0.25 GB/s. The machine was busy, with load averages of 40 to 95.

| Seconds from the commit to the last subscriber, three runs | The large batch | The slowest small batch |
| --- | --- | --- |
| Before | 7.3, 6.3, 6.4 | 7.3, 6.2, 6.4 |
| [29% fewer bytes](columnar-encoding.md#predicted-fields), and fragments | 4.5, 4.1, 4.2 | 4.3, 3.6, 4.2 |
| Also `egress_mbps = 510` | 4.4, 4.5, 4.3 | 0.52, 0.65, 0.61 |
| `egress_mbps = 620`, above the link's rate (one run) | 4.1 | 2.4 |

The floor for the large batch is about 4 s: 190 MB at 70 MB/s, of which the small batches take about a third. We did not measure bytes and fragments separately.

## Fragments

A long payload of version 6 is a series of `Fragment` records, and other records may come between them. A stream whose write blocks rejoins its group at once. Its cursor names the batch as in
transit, which is neither received nor pending. Such streams form a cohort and share their rounds, and every cursor that a client holds is exact at a failover. A second large batch, a
supplement and a withdrawal wait for the fragments, so a withdrawal does not overtake the batch that it retracts.

**We expected fragments to suffice, and they did not.** A hundred connections each put a whole congestion window into the link's queue. Small batches then waited in that queue, or behind a lost
packet, with 38 to 158 retransmission timeouts a run. A queue of 2 s or an MTU of 1,500 gave 3.3 and 3.7 s. With pacing there was no timeout.

## Pacing

| Option | Verdict |
| --- | --- |
| A fixed number of transfers, or a window of unacknowledged bytes | Slow or distant subscribers would hold it, and delay the others. A timeout that frees it turns it into a rate limit that nobody has chosen. Not built. |
| Admit transfers while their round trips stay short | It cannot tell the host's queue from a subscriber's, and a subscriber can fake it. Not built. |
| **The operator states the rate, and the workers share one token bucket** | Chosen. A stream takes tokens only when its socket can take a fragment, so a stalled one costs nothing. |

Transfers go one after another, which halves their mean time. Their order is the start time plus 1 s for each MB, so filtered subscribers come first and nobody starves.

The costs:

- A queued stream gets no byte of the batch for seconds, while its standby announces that batch. An empty first fragment therefore tells the client to wait up to 10 s. A gateway that freezes
  in that time is found by its silence: 2.7 s to the last of 400 subscribers in one run of `pause`, against about 0.9 s in earlier runs without pacing.
- Clients of 0.6.0, server-sent events and replays are charged to the rate, but are not paced.
- There is no default, because no rate suits every host.
