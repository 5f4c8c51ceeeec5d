# The proposer, not the summit, decides an image's reference

## Problem

In 0.3.0 the summit pinned the reference at declaration, and the pin was final. The summit is the node most likely to be
cut off, and it cannot tell whether its disk is old. Four faults followed:

- A reference added during an ocean outage never became `distributed`. An image that selected it by field got an empty
  batch for good, and one that named it was refused.
- A rolled-back summit pinned a replaced reference.
- The patch for that, `known_reference_ids` from the camera's journal, refused pixels. It also missed a reference that
  another host had added, and a `base` that had lost its catalog.
- A summit with an empty disk refused every image until it had heard from a peer.

Each patch made the summit wait for knowledge, which contradicts "the summit always takes pixels".

## Options

| Option | Verdict |
| --- | --- |
| Declare without a pin, and pair at the processing site | Correct, but no detector could start before the manifest arrives. Today a relay subtracts each file as it completes. Not built. |
| The summit takes the files, and delays *sealing* until it is current | An image is not held or saved without a manifest, so the ingest would still wait. Not built. |
| The proposer seals a second manifest with the right pin | It reuses the resubmission path, but each corrected image leaves a permanent gap in every cursor, and `saved` becomes false again until the new manifest has receipts. Not built. |
| **The pin is a prediction. The proposer resolves it under the same sequence number.** | Chosen. The committed value already includes the manifest, so two proposers that resolve differently are an ordinary conflict. |

On the healthy path the resolved manifest equals the sealed one, and the early results are used as before. After a wrong
prediction the files keep their placement, and a relay that lacks the reference file asks its siblings for it. Each ledger
replaces its catalog row by the committed manifest, so that `status` and the restoration of a batch see the real pin.

The check costs a median of 0.6 ms of CPU for an image of 189 files, and 3.0 ms with 5,000 references in the SQLite catalog
(200 images each, thread time on a loaded machine).

## Which reference is right

"The newest one that the proposer knows" was the first idea. It changes the reference of a whole backlog when one is added
later, possibly to one built from those very images. Comparing the time of the addition with the readout time fails for
replays and under clock steps. Comparing sequence numbers fails because images and references have separate epochs. A
reference's manifest now lists the images that had no batch when it was sealed (`preceding_images`), which is exact, small
and needs no clock. An image without any other reference still uses a later one, since the alternative is an empty batch.

A reference takes effect when one processing site holds it. Taking effect at sealing is simpler, but a reference whose
upload the summit then loses would block its whole field.

## When a proposer can know

`reference add` returns only when `base` holds the reference, so `base` knows every acknowledged one. During an outage it
returns without `main`, after three link timeouts of silence; a shorter wait would return early on a cluster that is
just starting. The reverse is not allowed, because `base` could then not publish alone.

| State of the proposer | Decision |
| --- | --- |
| A peer or a local relay offers a manifest that may be a reference | Wait until it is merged. Inventories list `references`, so a catalog of millions of images does not delay this. |
| `base` has lost its catalog | Its relays have the manifests. A reference found only there counts as delivered even without a receipt. Otherwise one corrupt file of it makes `base` publish with the old reference, which a simulator script shows. |
| `base` has lost every disk, and the summit has heard an informed site since it started | Take the references from the summit. |
| `base` has lost every disk, and the summit has restarted in the same outage | At first: wait, because the summit may have been rolled back. See below. |
| Summit and `base` restart with their disks | Publish. This cannot be told from a rollback of both, which is outside the fault model. |

One case remains. A reference is added during an ocean outage, the summit is rolled back, and every ledger of `base` is
dead when the ocean returns. `main` and the summit then publish with the previous reference. `main` cannot tell this from a
dead `base` and a restarted summit, where it must publish.

## Two later corrections

**An empty `base` and a restarted summit.** Random schedules drew this in about 3 of 1,000 runs, and the wait broke the deadline although a
path was up. The wait guarded against a rollback of the summit during the loss at `base`, which the fault model excludes, and which a
rolled-back `base` never guarded against either. No node can tell that from a restart. The summit now stores that it had the history. An
empty `base` publishes from that record, does not take it as history of its own, and puts a warning in the batch, so the excluded case is
at least not silent. `main` must not do the same: one rollback, within the model, makes the summit's record wrong for it.

**`main` believes that `base` is down, and is then cut off.** It kept the history, so that it could publish after a restart of the summit,
while `base` returned and replaced a reference alone. Dropping the history at `main` would stop alerts in a far more common case. The wait
went to the operator instead: `main` keeps the history only after the summit has confirmed the bypass, and `base` confirms a replacement
alone only if a bypass can be excluded. The first version asked only the summit, which forgets on every restart, so any restart of the
summit in an outage blocked `reference add`. `base` can vouch too, if it has been running and connected, and no link avoids it.

## A restart before the first report of a relay

Seed 2633 of b134e79 emptied the ledger of `base`, and cut its power 0.26 s after it started, during an ocean outage. The ledger had stored "no
history", but not yet the result of its relays' first reports. After the restart its catalog no longer counted as new, so it ignored the
relays' manifests. The summit had been rolled back and had no record either, so batches waited for `main`. A new catalog now stores `new` until a
relay reports or the first manifest arrives, and a restart in that state equals a first start. Trusting the relays after any restart would be
wrong, because empty relays receive manifests after the loss. Storing nothing would be wrong too: manifests without a record mean release 0.3.0.

## Overlapping quorums instead of a belief about `base`

The two corrections above left a wait and a wrong answer. With the ledgers of `base` down, a power cut of the summit and `main` stopped
all batches until `base` returned, and the simulator's judge of liveness stepped around that case. And an empty `base` beside a rolled-back
summit published with a replaced reference and a warning.

The wait is a quorum problem. A replacement that is confirmed in an outage is stored at {summit, `base`}, and `main` reads {summit, `main`}.
The two overlap only at the summit, whose disk may be old, so no rule at `main` alone is both safe and live.

| Option | Verdict |
| --- | --- |
| Every replacement waits for `main` | The simplest. But `reference add` would no longer return in an ocean outage, which release 0.4 promises. |
| The summit lists the references outside its data directory, and `main` trusts that list | It solves both faults in about 20 lines. But a host with one disk, restored from a snapshot, loses the list too, and that single rollback is within the fault model. Rejected as the basis of safety. |
| **Without a bypass, `main` asks the relays of `base`. With a bypass, a replacement waits for `main`.** | Chosen. Without a bypass every image passes through those relays, so they answer whenever `main` has an image to publish. With one, `main` is in every write quorum. |

`base` confirms a replacement alone only when most of its relays store the manifest, and `main` needs the lists of half of them, requested
after it opened the image. That uses no timeout, and costs one ocean round trip and up to 0.5 s of polling, only while the ledgers of `base`
are down and the summit has restarted. `main` passes this knowledge to nobody, because it holds only for the images opened so far. The belief
that `base` is down, its confirmation by the summit, and the detection of pauses and isolation at `main` are deleted.

The list outside the data directory stayed, as evidence that can only add a wait. It turns a rollback of the summit's data during a loss at
`base`, empty or rolled back, from a wrong batch into a wait for a site that has the reference. The list is pruned when all three voting
sites are in contact and none has a listed reference, or a cluster that was emptied on purpose would wait for ever. What no reachable site
can know is a rollback of the summit's whole host while `base` is empty and the ocean is cut. That is a loss at two sites, and looks the
same as a restart, after which images must commit. Such a batch keeps its warning.

One case could be known and was not: an empty `base` heard the summit 150 ms before `main`, and relied on it in between. It now waits two
link timeouts after its start for a better source.

The simulator checks every batch against the replacements that were confirmed before its readout. Its disk losses also erase the summit's
list, so that no promise within the fault model comes to depend on it.

With that case drawn, 3 of 93 outages of the ledgers of `base` failed for another reason. The power cut dropped a push, `main` asked
the relays of `base` for the file, and no ledger there asked the summit. A processing site now sends that request on behalf of a silent
site on its supply path. It does not know which of those relays are live, so every second retry addresses the next one.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

| Event | Result |
| --- | --- |
| A reference is added during an ocean outage | `reference add` returns with a warning once `base` holds it and `main` has been silent for three times `link_timeout_s`. `base` uses it at once, and `main` fetches it ahead of the backlog. |
| That reference replaces another, and there is a `summit-main` link or half of the relays of `base` are down | `base` uses it at once, but `reference add` waits for `main`, which could otherwise publish without learning of it. |
| The summit has lost its disk or was rolled back | The summit takes the image, and the batch uses the right reference. |
| Such a summit seals a reference without knowing the earlier ones | `base` records that it replaces them before `reference add` returns. The order of references depends on no clock. |
| `base` has lost all its disks, and cannot reach `main` | It takes the references from the summit. If the summit has restarted in the same outage, each batch has a warning that says so. |
| The summit loses its disks in the same outage as `base` | The summit's ledgers list the references in `credentials/membership/`, outside their data directories. If one of those is missing, the batch waits for a site that has it, and `status` says why. |
| The summit has restarted, and no ledger of `base` answers | `main` asks the relays of `base` which references they store, and needs the answers of half of them. With a `summit-main` link, it knows every replacement itself. |
| The reference has not reached a processing site yet | The batch waits for it, except for files that no reachable site has. |
| `--reference-id` names an unknown reference | If the summit is in contact with both processing sites, this is a typo, and the command fails. Otherwise the summit takes the image. Its batch waits until the reference is added, or for ten minutes and until all sites are in contact, and is then empty. |

## Retirement

A retirement is a manifest without entries under the reference's key. It needs no new replication, storage or repair, and
any ledger can seal it. A flag in the summit's catalog, as for the active pipeline, would be lost in a rollback. The client
sends it to every site and needs two to confirm, since waiting for `distributed` would never end for a reference whose
files are lost, which is one reason to retire it.
