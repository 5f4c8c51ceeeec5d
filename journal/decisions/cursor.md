# A cursor under 4 KB

## Problem

Fresh batches overtake replay and late batches commit in any order, so a cursor is a set of sequence numbers. Each summit
restart draws a 63-bit epoch. After 1,000 restarts and 3.65 million images the set must fit in 4 KB of header text and mean the
same at every gateway. That is 24 bits per epoch, and the random part of an epoch ID alone is 32 bits: no self-contained
encoding fits.

## Options

| Encoding of 1,001 epochs | Characters | Verdict |
| --- | --- | --- |
| MessagePack, Zstandard level 19, base64 | 14,252 | Too long. |
| Varints for IDs and counts | 14,807 | Too long, but depends on nothing. Used up to 128 epochs; one epoch takes 26 characters. |
| "Everything before epoch E", and the rest | not built | Loses a batch of an old epoch that commits later. |
| Short hashes of the IDs | not built | An unseen epoch can collide with a received one: a silent gap. |
| Counts in epoch order, and a digest of the IDs | not built | Exact, but one old epoch that appears late invalidates every cursor. |
| The same, and an invertible Bloom lookup table | not built | Small tables sometimes fail to peel, and that cursor would fail on every retry. |
| The same, and 32 power sums of the IDs | 3,350 | Chosen. It always repairs up to 16 differing epochs, and the digest refuses any other result. |

Two details keep the difference small. The 16 newest epochs are listed in full, because those are the ones that a lagging
gateway lacks. Epochs that the issuing gateway knows and the subscriber has not read are included with a count of zero (one
byte), so the sketch compares two gateways and not a gateway with a subscriber.

## Cost

With 1,001 epochs, on a loaded machine: 2.4 ms of CPU to encode, 5.7 ms to decode, and 137 ms to repair 16 epochs (cached). That
is too slow per delivery, so a worker interns cursors by their text. Subscribers that keep up hold the same set, and each new
batch costs one encoding per worker.

## Limit

A gateway more than 16 old epochs away answers 503. A wiped gateway learns the epochs from its ledger's first advertisement,
before it has the batches. If a whole site is refilling in a cluster with more than 128 epochs, a cursor issued there can omit
more than 16 old epochs, and complete gateways then refuse it permanently. The subscriber has to restart from a time.

## A cursor of constant size (K78)

The design above still grew by 3 characters for each restart, because it listed the count of every epoch, and by 15 at a gateway that had not
been current since its start.

| Option | Verdict |
| --- | --- |
| Keep the epoch across restarts | Not built. A summit that returns to a snapshot would reuse sequence numbers. |
| Checkpoints that the ledgers store and name by digest | Not built. It adds a replicated object, and a cursor dies with its last copy. |
| A checkpoint that each gateway derives, such as "published before T" | Not built. A gateway would need every header, so one that refills could neither read nor issue a cursor. |
| Power sums of the range boundaries | Not built. A range that grows is two differences, and each of up to nine ledgers can have a growing old epoch. |
| Power sums weighted by each range's length (Reed-Solomon syndromes), in the field of 2^107 - 1 | Chosen. A range that grows, appears or vanishes is one difference, and gaps cost nothing. |

The sketch covers what the issuer knows below a boundary. The cursor lists the 64 newest epochs (16 before, since their counts can now also
differ), and the older ones in which the subscriber differs from the issuer. The boundary minimizes that list, so a replay is short too.

| Epochs | Characters | CPU ms to encode: first, cached sums | To decode | To repair 16 ranges |
| --- | --- | --- | --- | --- |
| 128 (all listed) | 2,014 | 0.5, 0.3 | 0.8 | |
| 129 | 1,640 | 1.7, 0.8 | 2.2 | 180 |
| 1,001 | 1,586 (3,350 before) | 11, 3.6 | 7.0 | 189 |
| 10,000 | 1,558 | 279, 65 | 77 | 419 |

These are single runs on a shared machine. The size is constant, but the CPU time still follows the number of epochs.

A gateway now keeps the file `batches/complete` once it has held everything, so a restart in a partition no longer makes it list its epochs. One with a
new disk still does: 1,000 random IDs fit in no 4 KB. Past 1,800 epochs it answers 503, where it used to issue a cursor that nobody could decode.
A gateway of 0.6.0 would refuse the new version with status 400, which ends a subscriber, so gateways list their epochs while any peer is that old.

**Limit.** A stored cursor fails with 503 if more than 16 ranges older than its 64 newest epochs change afterwards. Before, only new old epochs counted.
