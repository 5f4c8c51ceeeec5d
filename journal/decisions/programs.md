# Programs, embargo and private alerts

## Problem

Any reader got seconds-old pixels, and any token got every alert. Observatories hold raw images for days, and restrict alerts by
program. The rule must hold on every route, on nodes with an outdated configuration, and next to nodes of release 0.6.0.
Nothing here was chosen by measurement; the options were compared by the leaks that each leaves.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the program is stored | In `Exposure`, which manifests, listed headers and supplements already copy | In the batch: it would change digests, and an image has pixels before it has a batch. |
| Start of the embargo | The summit ledger's clock at the first declaration | The readout time: a camera with a wrong clock or `--readout-time` would end it. The sealing time: the exposure in upload tickets would differ from the manifest's, so every detector would be processed twice. |
| Outdated tables | The record holds the summit's terms, the stricter side applies, and `revision` relaxes | Only the node's table: an older file with a shorter embargo leaks. Only the record: nothing could be released, or tightened after a mistake. File times do not order two configurations. |
| Private alerts after the embargo | They stay private | A stream's cursor has passed the batch by then, so "public later" would deliver to some subscribers and not to others. |
| Streams | `BatchSelection` replaces the instrument selection in the key of cohorts and standby sets | `AlertSelector.key`: it would split the encoded payloads by token, although a visible batch has the same bytes for all. |
| Search | Each index file has its images' labels, and a search checks each distinct set of labels once | A header lookup for each candidate image, which was the first version. It would cost every search one SQLite read for each image, also without programs. |
| Relays, which have no manifests | One status request to a ledger of the site for each image, cached for 10 s | The digest as a capability: digests get published. Skipping the check without `[programs]`: an outdated file would leak. A signed grant in the status: it breaks documented plain HTTP downloads. |
| Release 0.6.0 | Its decoder rejects manifests (`format_version` 2) and open submissions (a field of another type) | It ignores unknown fields, so it would drop the program when it re-encodes a manifest, and upgraded nodes would then serve that copy. |
| The operator's token | `subscriber.token` has no programs, and a second token has all | All programs in `subscriber.token`: a Kafka export that already runs with it would publish private alerts after the next renewal. No second token, which was the first version: `reprocess --night` and `fetch --night` select through a gateway, and silently omitted private images. |

## Wrong first guesses

- "A node without the table hides everything" loses alerts. A gateway with an outdated file would skip the public alerts of an
  embargoed program, and its subscribers' cursors would pass them for good. It now serves what the summit has recorded as public.
- A public image can leak an embargoed reference through its cutouts. Refusing the pairing would drop alerts, so the proposer records
  the reference's exposure in the manifest. Batch restoration had to do so too, because it can start from the sealed manifest.
- The client's journal replaces the exposure of a partial resubmission, which silently dropped a newly stated program.
- The watcher archives a FITS file with a damaged header as an attachment without an instrument, which was public.
- An `INSTRUME` in another case than its table gets only a warning and the defaults. The program's lookup therefore ignores the case.

## Checked with real nodes

A local cluster had a gateway of release 0.6.0, and a current one whose configuration lacked `[programs]`. The first logged "message
dropped" for each batch with a program, and kept streaming the others. The second gave a token without programs the same images in
streams, searches and listings as an up-to-date gateway did. Ledgers and relays of release 0.6.0 were checked only by decoding records.

## Counts of hidden images (K620, K621)

Cursors were sets of sequence numbers that all programs shared, so they and `pending_count` gave the number and times of hidden batches. An independent
tester went further: the arrivals cursor had a queue only if a hidden image matched the selection, so its length confirmed a guessed field, band or
instrument, and a bisection of `until` gave the readout time to 1 ms.

| Option | Verdict |
| --- | --- |
| Encrypt cursors | The length still leaks, and clients rewind cursors and append suffixes. It leaves `pending_count`. |
| Subtract hidden batches from `pending_count` | It needs a header for each pending batch, and the gaps in the counters remain. |
| **Epochs for each program and its terms, and a view without the hidden epochs for each principal** | Chosen. One header classifies an epoch. Rounds and groups are unchanged, because hidden batches are never pending. |

- Without programs, a view is the state itself, and a cursor has one more field. We did not measure the fan-out again.
- A hidden batch is no longer passed, so a subscriber gets it when it becomes visible. That also repairs the loss at a gateway with an outdated table.
- A sketch (beyond 128 epochs) is decoded against what the gateway knows. Our first design sketched the principal's view, so a token with one more program could
  not have resumed. A sketch now stands for the epochs that were recorded as public, and a member lists its private ones. Only beyond about 900 of
  those does the sketch cover the view, and the cursor then needs the same programs.
- References stay in the shared epochs. Their order is that of their numbers, so alternating programs would draw an epoch for each.
- **K621.** The first batch of an epoch counted until the gateway held it. An advertisement now has the terms of each epoch with a program that it names, also as unfetched.
  A mark in the epoch's ID would need no message, but it cannot name the program, and members must count their batches.

## The name of a private reference (K680)

A public image that is subtracted from a reference of a private program named that reference in its envelope, its listing, its warnings and a reader's status.
The name is now `(private)`, which is no valid ID; null would claim that nothing was subtracted. Listings and statuses decide by principal. All tokens share an envelope, so
it has the name only if everyone who sees the image may. The reasons in a batch are immutable, so they name no reference of another program. The alerts still
derive from the reference's pixels: whoever pairs a public image with it publishes that difference.

## Other finds of that tester

| ID | Fault | Rule |
| --- | --- | --- |
| K623 | A watched FITS image without `INSTRUME` was public, because only attachments got `unassigned`. | Every watched file without an instrument gets it. |
| K624 | An emptied, isolated summit sealed a repetition without the program, and the feed listed that manifest. | Every manifest of an ID must be visible, as the status route already required. |

## A summit ledger of release 0.6.0 (K627)

It stops at a sibling's record of a submission with a program, which is built not to decode there. Heartbeats now have `protocol_version` 3. A ledger refuses
a new submission with a program while a live sibling has 2, and sends such a record only to siblings with 3. The error is retryable, so the camera keeps its files. An old ledger that is started later can still get
the record from a relay, and stops until it is upgraded. That is safer than sealing the image as public.

## Later changes

The start and end of an embargo now use [all sites' clocks](embargo-clock.md). Late manifests of a keyed image have [terms of their own](../bugs/access/k772-k773-k783-terms-of-a-file.md),
and a private reference of another program [must be named](../bugs/access/k779-k680-private-references-and-rivals.md).
