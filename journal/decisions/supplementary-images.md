# One mechanism for alerts that a batch lacks

## Problem

A camera that stalled for 33 s got 159 of 9,934 alerts, for good: the late files were archived and never subtracted. A
detector that failed or had no reference could not be processed again either. An image must keep exactly one batch, and no
detector's alerts may come twice.

## Decisions

**The ID is a counter.** Supplementary image *n* covers only what the committed batches before it lack, and its ID has its
own register. An ID from a hash of the detector set was the alternative. Two overlapping sets would then get two IDs, and
both would commit. A register for each detector is safe too, but makes up to 189 batches of one stall.

**The suffix is valid in 0.3.0.** A character outside the ID pattern would exclude collisions by construction, but an
`ObjectKey` validates itself on decoding, so old nodes and operator clients would fail on it. `+suppN` is refused at
declaration instead, and an old image that happens to have such an ID is skipped. No supplementary image is sealed while a
reachable voter runs 0.3.0: it would ignore the new fields and commit an empty batch, and the next number would follow
without end.

**The processing sites seal it.** The summit sees a late file first, but it may die once the file is saved, and `reprocess`
must work without it. The need for a supplementary image is a function of the image's manifests and committed batches, so
a restart or a lost message changes only the time. The same scan finds a complete resubmission that lost against a partial
manifest, and the late files of 0.3.0. `main` waits 2 s longer than `base`, because each losing manifest is a permanent gap
in the cursors.

**It stores no files.** Listing the parent's files in `entries` looked natural, but a relay's index, its receipts and
eviction all assume that a manifest's files belong to its own object, and evicting the supplementary image would have
deleted the parent's files. They are in `parent_entries`, so custody sees an empty object. While the batch is open, the
parent is *required*: it is fetched even if it was evicted, and is not evicted again. The first version requested it as an
unprocessed image, and a nearly full `base` never got it: relays demote every file of an image that has a batch to backlog,
which may not use the reserved space. Honoring every request would let a `main` that has not yet heard of the batches promote
a whole backlog after an outage. A required parent is requested with the urgency of a reference instead, which no other
image uses and which relays do not demote.

**Its tasks differ from the parent's.** A relay caches results by task, failures included, so an equal task would have
returned the old failure. Dropping failures from the cache would rerun a crashing task whenever a request crossed its
result. `DetectorTask.supplement_key` avoids both, and also routes the result and keeps the task from being cancelled with
the parent's. The cost is that the early result for a late file is computed and not used.

**A mosaic is filtered at assembly.** The whole file runs again, and the batch keeps only the extensions that were lacking.
Passing the subset to the worker would save time on a rare path, but the guarantee would then depend on the worker's
version. An extension with an alert never counts as failed, and a result that does not name its extensions is marked failed
rather than published.

**Its stamp is the parent's.** No token can prove that a derived ID is new. But no vote on a supplementary image is possible
before the parent's commit, so a process that started before any vote on the parent also started before any vote on it.
Without that, a late file waited for `main` whenever `base` had restarted during an outage, which a simulator script showed.
