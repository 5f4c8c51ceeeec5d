# Withdrawals and superseding images

## Problem

The alerts of a bad reference could never be corrected: a batch is immutable, and `reprocess` publishes no detector twice. A withdrawal is now a
supplementary image. Its number has a write-once register, so repeats, two operators, an ocean outage and a lost summit disk needed no new protocol.

## What one withdrawal covers

| Option | Verdict |
| --- | --- |
| Always the whole exposure | `withdraw E1+supp1` would retract the parent's good alerts, irreversibly. |
| Exactly one batch | An exposure with supplements takes several commits, so a supersession is not atomic. Replacing the first batch of a mosaic while a later one stands needs "all extensions but these", which no manifest can state. |
| The named image and all later ones (chosen) | What stands is always a state that the chain has had, so the existing coverage code plans the replacement. |

The envelope lists every retracted ID. "The parent and its supplements" would be ambiguous for a consumer that gets a replay out of order.

A withdrawn batch keeps covering its files until an image supersedes it. Otherwise the automatic examination would publish them again at once, with the
same bad reference. Late files use the last superseding image's reference for the same reason.

## Repeats without a request ID

A request states a result: "this image is withdrawn", or "its alerts come from this reference and pipeline". A request ID would not recognize a
second operator or a second run of the command. The price is that `withdraw E1` after a supersession does not retract the replacement, because it cannot be told
from a repeat. The command names the ID to withdraw.

A superseding image withdraws even if its subtraction fails. We saw that with a reference of another field: 9,943 alerts retracted and none published,
with exit status 1. Dropping the withdrawal in that case would let the batch contradict its manifest. The ledger refuses only when no file pairs.
A review kept that: the operator has declared the old alerts wrong, the batch names each failed detector, and a repetition publishes them. It now has a test.

## Searches

Index files are immutable, so a query tests image IDs against a set that is derived from the batch headers. A lookup of `ID+supp1` for each candidate
image would cost an SQLite query for each image of every search. The set costs nothing while it is empty, and one scan at the first query after a start. That scan
reads the whole table (0.29 s for a million cached rows). We guessed that `ORDER BY image_id` would make SQLite read only the ID index. It looked up every row as well, and took 1.14 s.

## A bug that the cluster test found (K575)

The simulator passed, and the first run on real processes hung. The request reached `main` within `link_timeout_s` of the cut, so `main` looked connected, sealed the image
and could never commit it. The client chose a ledger again only after an error. `reprocess` had the same fault in release 0.6.0. It now chooses again every 2 s.

## Two bugs that an independent tester found

- K625: a plain `--supersede` kept the reference that an earlier one had named, and exited with 0. The chain's parent carries the last superseding image's inputs for
  late files, so that name looked like the camera's. A new supersession now selects from the original image.
- K626: a gateway that was down during the upgrade stored a withdrawal with release 0.6.0, whose header lacks it, and kept returning the alerts after its upgrade. The check for old peers cannot see
  a dead node, and requiring every node's answer would refuse withdrawals in an outage. Repairing headers would leave the manifests of old ledgers. The manifest now has
  `format_version` 2, which that release cannot decode.

## Times

From a shared machine, with the whole cluster on 3 cores and proxy links. Each is one run, and includes about 0.8 s for the start of the command.

| Command | 60 alerts | 189 detectors, 9,943 alerts | 300 images |
| --- | --- | --- | --- |
| `withdraw` | 1.1 s | 1.5 s | 38 s with 16 at a time, 14.5 s with 64 |
| `reprocess --supersede` | 1.5 to 1.7 s | 5.5 to 10.9 s | not measured |

Most of a withdrawal's time is the wait until the other processing site learns of the manifest from an inventory (1.6 s in one trace). A push would remove it.
