# Latency and ocean bytes of the commit

## Problem

Paxos from `main` costs five one-way ocean trips before the subscribers of `base` have the batch: prepare, promise,
accept, reply and commit notice. A batch of 10,000 alerts is about 400 KB, which occupies the stand-in's 10 Mb/s backup
for a third of a second each time it is sent.

## Round trips

Virtual time from the last result at `main` until the gateways of both sites hold the batch, in the simulator, at a
150 ms round trip with no loss or transfer time. The resolution is 10 ms.

| Variant | Seconds |
| --- | --- |
| Plain Paxos | 0.39 |
| Only: `main` prepares when the manifest arrives | 0.23 |
| Only: `base` confirms the accepted value in its own ballot with `summit` | 0.31 |
| Both (chosen) | 0.16 |

When `base` accepts, both members of a quorum have accepted, so it could publish at once. We kept the rule that acceptors
never infer a commit, because recovery copies accepted proposals between voters. A ballot with `summit` gives the same
knowledge within the rules for two 2 ms round trips, and `summit` needs the bytes anyway. That prepare goes to `summit`
only: sent to `main`, it would stop the ballot that is about to commit there.

The ledger first synced the committed batch's file before pushing it to gateways. That sync took a median of 13 ms and at
most 29 ms (100 batches of 360 KB, load average 72). The bytes are already durable in two registers, so the push now
goes first.

## Bytes

| Option | Decision |
| --- | --- |
| Accept to both other voters at once | Rejected: the route from `main` to `summit` also crosses the ocean. |
| Resend the accept on a timer | Rejected: a timer short enough to detect a paused voter fires during a slow transfer. The proposer polls without the bytes, which tells the two apart. |
| Accepted bytes inside every promise | Rejected: the proposer usually has them. A promise names the value, and the rare fetch reuses recovery's request. |
| Gateways take every batch from both ledgers | Rejected: one ocean copy per gateway. They follow a remote ledger only while their own is not current. |

These four were decided by reasoning, not built. With a ledger killed or paused at each 10 ms of the first 0.4 s of an
image, the gateways of both sites had the batch after at most 1.98 s (`base`) and 2.30 s (`main`) of virtual time,
against 0.39 s without a fault. The 2 s liveness timeout accounts for the difference.

## When the failover threshold starts

Counting from readout would hand every image with an old readout time or a slow upload to `base`. Counting from the
manifest would add the whole upload to each failover. It counts from the first result or manifest at `base`, and `main`
keeps at least half of it after the manifest. On an overloaded machine (load average 73) `main` was slower than that and
`base` published images with healthy links, as intended.

## Message delays at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

The partner's active replica prepares when the manifest arrives, and sends the accept when it has a candidate or its own result. If it stops
sending requests and committing other images, its siblings start their own ballots after 0.35 s and 0.7 s. The votes of one step share their syncs. With eight or more open
images, a prepare first goes to a bare majority, so an undetected failure of a voter costs up to 0.25 s.

| One-way delays from a result to the gateways | Partner `base` | Partner `main` |
| --- | --- | --- |
| Result of `main`, gateways of `base` | 1 ocean + 4 summit | 5 ocean + 4 summit |
| Result of `main`, gateways of `main` | 2 ocean + 4 summit | 4 ocean + 4 summit |
| Result of `base`, gateways of `base` | 4 summit | 6 ocean + 4 summit |

Batch bytes have `ALERT` priority until their instrument's deadline, and then `BULK`. They normally cross the ocean once, as the preview:
candidates and commit notices carry digests, from which a ledger with an equal result restores the value. `main` sends its candidate whole if
it differs or precedes the preview. From 64 KiB on, the summit also gets the preview, and the gateways of `main` the candidate, so that
transfer and encoding overlap the commit.

| Failure of the active replica | A sibling takes over |
| --- | --- |
| Its process dies, or it cannot store batches or manifests | At once |
| Its host is paused, cut off or without power | After 31% of `link_timeout_s`, which is 0.63 s by default |
| It cannot sync its registers | After `link_timeout_s` |

### Failover

`main` reports its progress to `base`. A finished result at `base` waits only while
`main` can still finish within `failover_threshold_s` of it, so an image that is slow at both sites does not fail over.
`polaris status IMAGE_ID` shows the evidence.

| Counter | Evidence |
| --- | --- |
| `failovers_timeout` | `main` is more than the threshold behind `base`. If a relay at `base` has failed during the image, the time runs from the first result. |
| `failovers_slow_route` | At the route's measured rate, the files without a result at `main` cannot arrive in time. A link that has returned counts as slow for 3 s. |
| `failovers_unreachable` | Every route to `main` is down or stalled, or most of its ledgers are silent. |

## A mistake

A ledger counted as current if it heard any voter. In an ocean outage `archive` still hears `main`, so the gateway of
`main` followed `archive` and told subscribers to stay. A ledger without a vote now needs a voter that is itself current.
