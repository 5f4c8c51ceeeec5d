# Images that lack a declared file

## Problem

After 30 s without a file, the summit sealed an image as it was, and two receipts for that manifest made it "saved". A camera
that stalled for 33 s lost all but 159 of 9,934 alerts. With one of two readout hosts stalled, `--wait saved` succeeded while half
of the files were at no site.

## What counts as saved

A receipt stays a statement about one manifest. Completeness is a separate function of all of an object's manifests: the
declared names, minus those that any manifest lists, minus the abandoned ones. An object reaches a milestone only if nothing
remains. Every site can compute this, so none needs to ask the summit.

| Option | Verdict |
| --- | --- |
| Withhold the receipt of a partial manifest. | Rejected. Receipts also drive repair and eviction, and the files that exist must be replicated. |
| Replace the partial manifest with a whole one. | Rejected. The batch contains the first manifest, and manifests are immutable. |
| A catalog column for the missing count. | Rejected. It needs a schema migration, and the count changes with later manifests. |
| Sets of sequence numbers (examined, irregular, incomplete) beside the catalog. | Chosen. A listing reads manifests only for irregular images, and an old catalog is examined in the background. |

Abandonment is a field of a manifest, because it must reach every site and outlive the summit's disk. After the first manifest
it takes a further one, which may have no entries.

I wanted a `partial` value in `CopyState`, but a client of release 0.3.0 rejects an unknown value while it polls. Copies of a partial image
are `missing`, and `partial` is a new field.

## When to publish without some files

Waiting is better than a supplementary image, until it would make the batch late. The summit seals at five sixths of the
deadline if more than half of the files are present and the upload has been idle for 2 s. The ten seconds are generous: with 168
of 189 files, subscribers had the batch 50.7 s after readout, since the detectors had been processed long before.

The rule as first drafted, "age above 50 s and most files present", would have split every backlog image whose upload paused
for 2 s, because such an image is old from the start. An image that is declared after its deadline waits for 50 s without a file
([K333](../bugs/ingest/k333-late-partial-image-waited.md)).

## Result

| Case | Before | After |
| --- | --- | --- |
| The camera stalls for 33 s | 159 alerts | One batch of 9,934 alerts at 35 s |
| Both summit relays pause for 40 s | | One batch of 9,934 alerts at 44 s |
| 21 of 189 files come after the deadline | No alerts for them | 8,829 alerts at 50.7 s, then 1,105 in a supplementary image. Saved only then. |

## Two siblings that count the same turn

After a change to the heartbeats' timing, the test of a paused sealer got two manifests. One sibling still counted the paused replica as
responsive and the other did not, so each found exactly one replica before itself, and both sealed after 0.5 s. Two manifests are safe but
cost a second sequence number. Each waiting replica now adds 0.125 s for each index in the fixed ranking, which no two share.
