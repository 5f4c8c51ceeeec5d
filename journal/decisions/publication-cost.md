# The cost of publication

At 180 single-file images a second on five cores, publication may take about 5 core-ms an image, summed over twelve ledgers and the gateways.
A probe of real processes with 96 images in flight counted, for each image, 52 syncs, 520 queries of `batches.sqlite` and about 150 messages.
All figures here are from three cores of a shared machine. Counts are reliable, and CPU times vary by about 15%.

## Method

On three cores a real cluster spends most of its time on fixed costs, so it cannot show publication's share. `benchmarks/publication_cost.py`
runs only the publishers and the gateways' replicators, in one process with real stores and a virtual clock, and checks every stored batch.
It leaves out the transport, which adds a cost for each message.

**Floor.** Fourteen nodes must each decode, index and append a batch, about 0.2 ms. Six voters write two registers and read the batch back,
about 0.15 ms each. The protocol with its confirmations needs 40 vote messages and 21 others, about 0.03 ms each. That estimate is 5.5 ms, so
the budget is out of reach for this protocol in Python, and we are at about twice the floor.

## Each change

At 100 images a second, with a step of 25 ms. The first figure is one run, and the range is three later ones.

| State | Core-ms an image | Messages | Archive keeps up |
| --- | --- | --- | --- |
| Before | 33.7 | 91 | No: about 45 batches a second, 8 + 2 in each round trip |
| Segments, deferred commits and a cache of the index | 21.2 | 91 | No |
| Timers, and syncs that votes share | 13.5 | 89 | No |
| Pushes to the archive, and advertisements on the period | 12.9; 14.4 to 15.3 | 83 | Yes |
| Fewer votes under load, and faster compression of records | 14.5; 13.6 to 15.7 | 66 | Yes |
| The same at 180 images a second | 10.6 to 11.4 | 63 | Yes |

The last change gains no measurable CPU time here. What its 17 messages cost in the transport was not measured. The remaining profile is flat.

In the real cluster, for each image with 96 in flight:

| | Before | After |
| --- | --- | --- |
| Syncs of batch files, the batch record, the vote log and the registers, with the gateways' | 52 | 6 |
| Queries of `batches.sqlite` | 527 | 15 |
| Prepares and accepts, with replies | 101 | 55 |
| Advertisements | 24 | 7.5 |

The two runs had 8 and 27 images a second, and other stages changed in between, which alone spreads periodic messages over more images.

## Small batches

| Option | Syncs a commit | Verdict |
| --- | --- | --- |
| A file each, as before | 2 a batch, and the index | Kept for large batches, and for commits with fewer than four small ones. |
| A column of the index | 1 | Not built. The index could no longer be rebuilt, so one corrupt page would be a disk loss. |
| A file each without a sync, with a copy in the index | 1 | Not built. Creating the file is most of the CPU time, and 3.2 million files remain. |
| An append-only segment | 2 | Chosen. |

A process never appends to a segment of an earlier one, nor after a failed sync, so there is no tail to recover. An entry without an index row
is ignored, and a rebuild finds it by its marker. Damage costs the entries that it hits, and replication fetches them again.
The simulator's store needed no change: a batch is durable only after `commit`, and rots by itself. Torn appends are tested on real files.

Nothing waits for the batch store's sync, because a quorum's registers hold the value until the batch has been read back. A store therefore
commits at once 32 times, and then four times a second. Listings and searches read the index from another process, so they commit first.

## Votes

- Requests wait for the end of the step. A first pass writes the vote log and the batch record once for all of them. The unchanged check of
  each request then finds its entries. If the first pass misses one, that check still writes it, so safety does not depend on the batching.
- A notice can overtake a queued accept. It takes the bytes from the queue. A review then found that such a lagging voter wrote its batch record
  for each notice, so that lag caused more lag. That write also waits for the end of the step now.
- An image is examined after its own events, at its exact timers, and when the live ledgers change. Changes that are no event, such as a link's
  rate, are found by 100 checks a second over all images. With up to five images that is every tick, as before.
- A confirmation goes only to ledgers that have replied, because no other reply could count.
- With eight or more open images, the early prepare goes to a majority, and a small batch to every voter directly. In the simulator, pausing
  a sibling under load now delays the last image by 0.28 s instead of 0.16 s.
- A sibling defers its takeover, by up to 2 s, while the active replica sends accepts for other images.
- **Not done:** dropping the prepare would save 16 of 63 messages, but changes the protocol and needs the models. With 600 images in flight on three
  cores, 21.6 prepares and 0.7 rejections an image remain, so timeouts still repeat votes under heavy overload.

## From the last result to the batch at `main`

With 189 files and 10,000 alerts, the limit is 155 ms: one ocean round trip and four summit hops. The prepare was already overlapped. The bytes went
to the summit with the accept, and its siblings got them only after the first ledger's syncs. `base` now sends its preview to the summit too, and the
accept names it. If a ledger lacks it, the bytes follow at once.

| Median from the last result at `main` to its gateway, three runs | ms |
| --- | --- |
| Before | 186 to 189 |
| With the changes above, without the summit's preview | 186 to 189 |
| With it, and faster compression | 173 to 175 |

The model gives every link 1 Gb/s, so 4 ms of the rest is the transfer to the gateway. Under load, the pause between a ledger's steps dominates:
with steps of 25 ms the same path takes 0.32 s, and in the target's scenario with a burst and faults the commit took about 1.1 s.

Accepting the result of `base` in advance would remove the round trip, but would make `base` the publisher.

## The vote log (K526, [since fixed](../bugs/delivery/k526-vote-log-read-at-start.md))

The digests took 15 MB a day in memory. They answer two questions: whether an ID was in use before a restart, which matters only until the ledger is
synchronized with both partners, and whether an append is needed, where a duplicate is harmless. The index is therefore dropped after the rebuild,
whenever it exceeds 512 KiB. If the file is then deleted or replaced, the log starts empty and incomplete, and the running ledger rebuilds it.

An index on disk was rejected: bit rot in it would be a false "not in use", and sorted runs need merges that grow with the history.
**A start still reads the whole log:** 3.2 million IDs took 2.2 s and 58 MB, and 1.7 s and 82 MB without a Python loop, of which 22 MB stay in
the allocator. At 22 images a second, the log reaches the 5 s of a restart within a week.

The rebuild read 4,096 IDs for each partner in every tick, over 100 ms, and delayed fresh images by 7 to 17 s after each restart. It now reads 256,
in one pass for both partners. With 3.2 million batches and 4,000 open registers, `commit_recovery.py` votes after 0.42 s and recovers after 0.70 s.

## Checks

No rule of the protocol changed, so the models were not run again. `polaris simulate --host-rollback` passed 5,000 schedules. Simulated batches are small
and few, so 3,020 more schedules ran with both shortcuts forced on and batch commits deferred by 0.5 s: 2,000 with host rollback, 900 of the commit and
120 of the whole system. None had a violation.

## Wrong guesses

- Pausing the active proposer seemed to cost 1.7 s instead of 1.0 s. The simulator draws each node's detection delay from 0 to 2 s.
- Late flags that were wrong under overload (K507) were blamed on the transport. A probe showed that the whole error of an age accrues between the
  outbox and the mesh: 110 ms at the summit, 55 at `base` and 42 at `main`.
