# Requests name a submission, and "saved" lists bytes

## Problem

A request named an image ID, so the summit and the client each had to guess whose exposure it meant. The guesses compared camera IDs, readout
times within 10 s, tokens and labels, recorded `Contention` in manifests, and needed a majority of ledgers for some replies. The client kept four
caches of 1,024 entries, and trusted the ID once an entry was gone (K378) or replaced (K379). K8, K193 and K371 each had a proof that no rule could
tell two histories apart. Every proof assumed that an anonymous request must succeed.

## Decision

- A manifest records its submission ID. A wait names that ID and the caller's digests, and its reply lists the files at the milestone.
  The client checks the list, so a stale ledger can only cost time. No reply needs a majority, and `PUT /v1/files` waits for no ledger.
- A declaration joins a submission by its ID or by an equal fingerprint. One function, `is_same_submission`, decides that for declarations, open
  submissions, manifests and the client's journal.
- A keyed image's submission ID is a hash of its instrument and key, so it needs no state.
- Stored manifests of 0.6.0 and earlier keep the old grouping (`stored_grouping.py`), because published batches follow from it.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Keep `wait_for_milestone(key)`, and look the submission up in the journal | It needs the digest of every upload in the journal, an fsync for each call, and a tombstone for each pruned ID. Otherwise K378 returns at the journal's limit. |
| Derive every ID from the fingerprints | They are samples. Two hosts that start together with equal samples and other bytes would share their uploads, and both would fail. A host with every file therefore gets its own ID, unless the earlier submission has a stored digest to compare. |
| Hash every file before the declaration | It delays the first upload of a 6 GB image by the time to read it. Keyed images do so, because a watcher hashes each file anyway. |
| Let `--resubmit` or the journal join a declaration without fingerprints | That is K193 again: a retake of some files makes the same request. The refusal prints the `--submission` to add. |
| Refuse every wait by ID | `polaris ingest` of 0.6.0 compares digests, and sends the same request as that release's unsafe wait. The reply now always sets `has_other_exposures`, which makes that client refuse the unsafe use, and an image with abandoned files gets an error (K379). |
| Store a version under a name with its digest | Two summits could still give one name to two files, and pairing by file name would break. Files of a keyed image are indexed by digest and name instead. |
| Keep omitting a rival's files from a copy under another ID | It could not be complete (K336), and it read every rival's manifests whenever that set changed. Two explicit IDs are now two images. This gives up K145, K227 and K261. |

## Waits

Each waiting image repeated its declaration and fetched its manifests in every poll (K377). Three designs were considered.

| Design | Cost for each waiting image |
| --- | --- |
| One request that lists all waits | The whole list is sent again whenever one wait ends, which is quadratic while a backlog drains. |
| A feed of all changed images | Each of 1,250 cameras receives the changes of all others. |
| A session at each ledger (chosen) | One entry in one request to each ledger. The ledger examines it when a receipt or a manifest of it changes, and every two minutes. |

A wait goes to all three ledgers, so a paused one delays nothing. The client declares again only if half of the answering ledgers ask for it, because
one that is cut off from its relays would otherwise cause endless uploads. The connection pool repeats a request after a closed connection,
which could drop the updates of the lost reply, so replies are numbered.

With 1,000 images waiting in an outage, a fresh image of 189 files was held after at most 0.93 s, against 0.80 s without them (one run, four cores of a shared
machine). Release 0.6.0 took 10.6 s against 0.72 s, on five cores.

Open objects are checked and queried from heaps of due times, and the set of images with pending additions is updated only for changed objects.

## Mistakes on the way

- Equal sidecars at first linked two submissions in either direction. An existing test showed that a manifest with only a sidecar then drew a rival's
  science files into the image. They now identify a submission only if it consists of nothing else.
- With the readout time in every derived ID, two hosts that declared equal fingerprints at two replicas split one image. An existing test caught it.
- A partial rival is discarded, but the files of a partial keyed image are reported as saved. Every keyed rival therefore counts as complete. Its first
  test showed that the supplement code for keyed images sealed no rival image at all.
- Two replicas that accepted one declaration at the same time both sealed first, as in 0.6.0. The duplicate is harmless, but a loaded test showed it.
  They now agree on the lower name.

## Evidence

`testbed/simulation/submission_schedule.py` draws cameras that reuse two IDs, with and without keys and fingerprints, abandonments, link cuts and
losses of every summit disk. After each step every client waits at every ledger without declaring again, and the oracle reads the disks. With
`find_exposure` replaced by one that trusts the ID, it reports a violation within the eight seeds of the test.
39 seeds found none in the real code, in about 5,000 "reached" replies.

`stored_grouping.py` gave the same groups as release 0.6.0 for 30,000 random sets of up to four manifests.

Against this summit on real processes, the client of release 0.6.0 ingested, repeated and completed images, got a conflict for other bytes, and was refused
a wait by ID and an abandonment.
