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
