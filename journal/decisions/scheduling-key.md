# One scheduling key, and bytes that were sent twice

## The key

Four caches remembered readout times, order was a pair or a triple, and two slow-relay rules had graces of 1 s and 2 s.
`model/scheduling.py` now has `SchedulingKey`, `ReadoutTracker`, `is_within_deadline` and `StragglerDetector`, with one
grace of 1.5 s. We chose the middle because 1 s at `base` repeats the work of a relay that is merely 1 s behind, and 2 s at
the summit delays every image with a slow relay. That choice was not timed.

We did not reach one tracker for each process. A ledger's replicator learns readouts from batches, where they are only upper
bounds, and the store does not see the relay's core. Both use the same class with an instance of their own.

## Bytes sent twice

Four relays a site on one machine had sent 1.6 to 1.9 GB twice. `benchmarks/redundant_bytes.py` overloads such a cluster
with two overlapping frames. Release 0.3.0 with 3.1 GB on four busy cores sent 440 MB of tail duplicates, and its sites received
950 MB that they already had.

| Cause | Change |
| --- | --- |
| An overloaded receiver makes every chunk late, and each was duplicated, which added load. | A chunk is duplicated only if at most two streams are late, and the wait grows with the queueing delay. |
| A chunk that waited for the receiver's disk for 15 s was queried, reported as missing and sent again. | The timeout does not expire while the peer confirms the chunks around it. |
| A channel that times out under load moves its files to a sibling relay. | None. That is the failover. |

Afterwards 2 GB on six busy cores had 21 MB of duplicates, and no site stored a byte twice. The two runs differ in load and
in the whole data path, so they do not isolate these changes. Unit tests do. With 6 GB frames on 16 separate machines,
duplicates were under 1%.

## An image that was overtaken

One run had an image take 75 s after a later one overtook it. We could not reproduce that, and found one way to it by reading.
A refused or lost chunk makes its file wait for a query. A later image needs no query, so it filled the window and the
receiver's write queue, which caused more refusals. At its deadline the earlier image became bulk, and waited for the whole
later one. A later image now waits for an earlier one's query, for at most 12 s.
