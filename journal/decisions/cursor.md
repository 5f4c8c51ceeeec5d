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

## Any number of epochs (K787, K788, K78, K941, K497, K705)

A summit process draws an epoch for each program, and up to about 48 for placements. Version 2 took all but the newest 64 for closed, so a stored cursor failed once 17 older ones had grown.
Ten years can have 50,000 epochs.

### Fewer epochs

| Option | Verdict |
| --- | --- |
| Continue an epoch after a restart | No rule tells a restart from a rollback, and a reused number loses data. |
| One epoch for all programs with public alerts | A table may make them private later. A cursor would then pass hidden batches for good, and a member's arrivals cursor would get a gap for each embargoed image. |
| Programs and placements in the counter's high bits | As many ranges as there were epochs, and release 0.7.0 would apply one program's terms to all. |
| Close an epoch when 64 newer ones exist | Version 2 would work, but 1,000 alternating programs would draw an epoch for each image. |
| Placement epochs only for a program whose own owners have changed 64 times | Chosen. One busy instrument no longer gives every program an epoch for each placement. The limit of 48 is gone, beyond which claims fragmented. |
| Consecutive IDs for a process's public epochs | Chosen. They cost a cursor nothing. Private ones stay random, because a gap would count them. |

So epochs still add up over programs and restarts. The rest of this design removes what they cost.

### Version 3

| Option | Verdict |
| --- | --- |
| List every epoch of the newest processes | 2,700 characters for 1,000 programs, and a backlog of an older process that commits late still breaks it. |
| Replay from the boundary when the sketch fails | It repeats batches. |
| Undo growth by scanning each epoch from its end | No new table, but it misses a waiting image that fills a gap. |
| A sketch of the batches published by a time T, and a list of the epochs with later ones | Chosen. T is two to three minutes ago, also by the clocks of the sites, and stands still while the issuer is not current. |

A gateway first tries what it knows. If that fails, it omits the batches published after T, from the new table `publications`. If that fails too, and for a stored cursor of version 2,
it takes T from the cursor's newest listed batch.

- **Gaps.** An epoch with many gaps is sketched below a counter. By arithmetic, 12,000 waiting images used to give a cursor that no gateway accepted.
- **Start times.** Epochs that have only batches from before the start are omitted, and looked up again.
- **Private programs.** Each has its own section, which a token without that program passes on unread. Decoding it for that token would have let a former member probe for new images.
- **Upgrades.** An upgraded gateway issues version 2 until all others have reported version 3 ([K1030](../bugs/delivery/k1030-k1032-cursors-across-upgrades.md)).

| Case | Characters before | After |
| --- | --- | --- |
| 49,000 epochs, 100 of them active; 5,000 grow later | Refused after 17 | Under 2,300 |
| `--start TIME` with 300 programs, on a cluster | 14 for each program | 226 |
| 64 private programs and 100 restarts | Only for the same programs | Under 16,400, for any programs |

### Idle nodes and reports

A worker now gets only the changed epochs of the state. An operation on large sets is cached by the identity of its operands. A relay's report with 32 epochs or more is its difference
from one that the ledger has acknowledged: under 600 bytes in a test with 170 and with 10,000 epochs.

A local cluster with 2,200 programs, one run each on a shared machine. The reports were not yet changed in these runs, and the first two changes were not measured separately.

| | Without epochs | Before | After |
| --- | --- | --- | --- |
| Cores of an idle gateway, main process and worker | 0.04 | 0.31 to 0.36 | 0.05 to 0.07 |
| Cores of an idle ledger | 0.02 | 0.09 | 0.065 |
| 20 images, one after another, s | 1.2 to 1.8 | 5.1 | 2.5 |

### Limits

- **K942.** A step that changes a set still copies and compares all of its epochs, in ledgers and gateways. Only sets that share their unchanged parts would remove that.
- Each epoch with a batch in the last three minutes adds 2 to 6 characters, or 13 if its ID is random. So does each one with fresh batches during a replay.
- A cursor fails if over 16 ranges of batches that were proposed before T become known after it, in epochs that have been idle since.
- A cursor of an unrestricted token has one section for all private programs, so a token with only some of them gets 503.
- A gateway with a new disk still lists every epoch until it is current: about 2,000 random IDs, or about 10,000 consecutive ones.
