# Custody with three ledgers a site

## Problem

With three replicas, each policy of the single ledger could run three times: nine inventory streams between two sites, three
requests for each missing file, and three evictions at once. Electing one replica avoids that, but a paused replica still believes
that it is active when it resumes. So the election may only save work.

## Inventories

An update is about 250 bytes, is sent twice a second, and as `CONTROL` traffic is sent four times. These figures are estimates for the
four pairs of sites that the ocean separates, against the 10 Mb/s backup link of the `standin` profile.

| Option | Streams for a pair of sites | Verdict |
| --- | --- | --- |
| All to all | 9 | About 0.6 Mb/s while idle |
| Replica i to replica i | 3 | A dead replica leaves its partner blind, which needs a second mechanism. |
| Active to active, forwarded locally | 1 | Cheapest, but deltas and acknowledgements would have two hops, and a takeover at either end interrupts everyone. |
| **Active to all** | 3, and acknowledgements of changes | A receiver's takeover costs nothing. |

A dead replica never acknowledges, so it would have been sent the whole inventory with every heartbeat, for as long as its host is
dead. Updates go only to the replicas that their site lists as live. Manifests are about 15 kB, so they cross once and are forwarded.

## Releases

Two evictions at once are safe without a lock, because each has its own two verified copies. The relay's rule that only the latest query
may release already covered several ledgers. Two cases were new.

- **Old evidence.** A replica that is paused between the verification and the release could delete hours later. The round expires on the
  ledger's monotonic clock. That does not cover a pause between the step and the send, so the release also expires on the relay's.
- **Different configurations.** During a resize, replica 1 may move a file from A to B while replica 2 moves it from B to A. If each relay
  sees a different query last, both releases are obeyed, and the site has no copy. I found this by reading; no schedule changes the
  configuration. A ledger now releases only if every reply carries its own layout, and a relay's layout changes only with a restart, which
  voids its queries.

## A host that never returns

"All relays answer" was a precondition of announcing a lost file, and pausing the scrubber for an absent relay would have made it one
more. Both would have waited for ever. They now wait until the site gives the relay up. Moves still wait for every relay, because the
assigned relay must exist.

A site postponed the repair of an absent relay's files if every other site listed the image as held or unavailable. With one dead host at
each site, all four would postpone, and a camera would wait ten minutes for "saved". The newest 64 unsaved objects are now never postponed.

## What the simulator found

The first 200 schedules with mixed site sizes had nine failures with one cause: only the active replica scrubbed, and the scrubber also
reads the ledger's own batch files. Rot in a passive replica's batch was never found. Each replica now reads its own, and
`polaris verify` asks all of them.

The store contract suites found two differences between the simulator's stores and the real ones. Its catalog hid objects with a negative
readout time, and a second write of a batch replaced the commit time.

## A refill blocked the camera

The refill of an evicted image started when free space passed a threshold, whatever the image's size. On a small disk its first chunks pushed
the space below the threshold, the image left the acquisition window, and its remaining files arrived with no share query. They used space and
were claimed by nobody, so nothing could be evicted and the camera's next upload waited. A refill now starts only if the threshold holds after
it, and files that arrive for an evicted image are confirmed. The first change also ends a cycle of eviction and refill that small disks had.

## A reference with one copy

In two of about 5,000 schedules, a host at `base` died with the only local copy of a reference file, the summit had lost its own, and the ocean
was cut, so no alerts came. A reference counted as distributed with one copy, and the second followed as a move, which waited for every relay:
with a dead host it was never made. Making two copies a condition of the receipt would have withdrawn every reference's receipt at each relay
restart. Instead only the distribution of a new reference waits for the second copy, and copies are made among the relays that answer.
