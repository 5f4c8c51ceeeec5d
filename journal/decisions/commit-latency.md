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

## A mistake

A ledger counted as current if it heard any voter. In an ocean outage `archive` still hears `main`, so the gateway of
`main` followed `archive` and told subscribers to stay. A ledger without a vote now needs a voter that is itself current.
