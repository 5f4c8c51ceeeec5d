# Custody with three ledgers a site

## Problem

With three replicas, each policy of the single ledger could run three times: nine inventory streams between two sites, three
requests for each missing file, and three evictions at once. Electing one replica avoids that, but a paused replica still believes
that it is active when it resumes. So the election may only save work.

## Inventories

An update is about 250 bytes, is sent twice a second, and as `CONTROL` traffic is sent four times. These figures are estimates for the
four pairs of sites that the ocean separates, against the 10 Mb/s backup link of the `standin` profile.

| Option | Streams for a pair of sites | Verdict |
| --- | --- | --- |
| All to all | 9 | About 0.6 Mb/s while idle |
| Replica i to replica i | 3 | A dead replica leaves its partner blind, which needs a second mechanism. |
| Active to active, forwarded locally | 1 | Cheapest, but deltas and acknowledgements would have two hops, and a takeover at either end interrupts everyone. |
| **Active to all** | 3, and acknowledgements of changes | A receiver's takeover costs nothing. |

A dead replica never acknowledges, so it would have been sent the whole inventory with every heartbeat, for as long as its host is
dead. Updates go only to the replicas that their site lists as live. Manifests are about 15 kB, so they cross once and are forwarded.

## Releases

Two evictions at once are safe without a lock, because each has its own two verified copies. The relay's rule that only the latest query
may release already covered several ledgers. Two cases were new.

- **Old evidence.** A replica that is paused between the verification and the release could delete hours later. The round expires on the
  ledger's monotonic clock. That does not cover a pause between the step and the send, so the release also expires on the relay's.
- **Different configurations.** During a resize, replica 1 may move a file from A to B while replica 2 moves it from B to A. If each relay
  sees a different query last, both releases are obeyed, and the site has no copy. I found this by reading; no schedule changes the
  configuration. A ledger now releases only if every reply carries its own layout, and a relay's layout changes only with a restart, which
  voids its queries.

## A host that never returns

"All relays answer" was a precondition of announcing a lost file, and pausing the scrubber for an absent relay would have made it one
more. Both would have waited for ever. They now wait until the site gives the relay up. Moves still wait for every relay, because the
assigned relay must exist.

A site postponed the repair of an absent relay's files if every other site listed the image as held or unavailable. With one dead host at
each site, all four would postpone, and a camera would wait ten minutes for "saved". The newest 64 unsaved objects are now never postponed.

## What the simulator found

The first 200 schedules with mixed site sizes had nine failures with one cause: only the active replica scrubbed, and the scrubber also
reads the ledger's own batch files. Rot in a passive replica's batch was never found. Each replica now reads its own, and
`polaris verify` asks all of them.

The store contract suites found two differences between the simulator's stores and the real ones. Its catalog hid objects with a negative
readout time, and a second write of a batch replaced the commit time.

## A refill blocked the camera

The refill of an evicted image started when free space passed a threshold, whatever the image's size. On a small disk its first chunks pushed
the space below the threshold, the image left the acquisition window, and its remaining files arrived with no share query. They used space and
were claimed by nobody, so nothing could be evicted and the camera's next upload waited. A refill now starts only if the threshold holds after
it, and files that arrive for an evicted image are confirmed. The first change also ends a cycle of eviction and refill that small disks had.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

### Bookkeeping

| Message | From, to | Meaning |
| --- | --- | --- |
| `RelayReport` | Relay, every ledger of its site | Its claims, manifests, storage errors, free space and slow uploads. Sent every 0.5 s, after a claim to the ledger that asked, and within 0.1 s of a loss. |
| `ReportRequest` | Ledger, relay | Send a report that echoes this random number |
| `UploadQuery`, `UploadReport` | Summit ledger, relay | Which files of this object do you hold, and for which submission? Repeated while the object lacks files and gets none. A new single-file image that a sibling knows of is first queried after 1 s. A relay also reports each new file at once. |
| `DeclarationQuery`, `DeclarationReport`, `ObjectClosed` | Summit ledger, relay | Each `UploadQuery` carries the object's declarations, which the relay stores until the object is closed. A ledger reads them back when it starts, before it accepts a new object. |
| `ReferenceNotice` | Summit ledger, relays of the processing sites | Reference files to prepare. A hint that is sent once. |
| `SubmissionUpdate`, `PipelineUpdate` | Summit ledger, its replicas | A submission that lacks files, and the newest pipeline activation. Both are repeated. |
| `FilesStored` | Relay, ledger | These files have become durable |
| `ShareQuery`, `ShareReply` | Ledger, relay | Store this manifest, check (or re-read) the files of it that you hold, and claim them. A fresh image whose files have all been reported gets one query, without a reply. |
| `InventoryUpdate`, `InventoryAcknowledgement` | Ledger, ledger | The site's manifests, receipts and evictions. It lists only the epochs that changed since the version that the receiver acknowledged. An update to a sibling also has the scrubber's position. |
| `ManifestListRequest`, `ManifestList` | Ledger of `main`, relay of `base` | Shows which references exist while the ledgers of `base` are silent and the summit has restarted |
| `ManifestRequest`, `ManifestDelivery` | Ledger, ledger or relay | Replicates manifests |
| `FileRequest` | Ledger or relay, relay | Send these files to these relays |
| `VerificationRequest`, `VerificationReply` | Ledger, ledger | Re-read your copies, before an eviction |
| `ReleaseFiles` | Ledger, relay | Delete these files, after an eviction or a move |
| `EvictionNotice` | Ledger, relay | Record these manifests as evicted: the further ones of an evicted image, or those that a ledger of release 0.3.0 evicted |
| `FilesLost` | Summit ledger, `base` ledger; then `base` ledger, `main` ledger | No answering relay has these files; publish the batch without them. `base` passes on only the files that it lacks too. |

| Claim | Meaning | Size |
| --- | --- | --- |
| By rule | The share is what the placement function assigns to this relay, for a given list of relays of which some may be absent, with one or two copies of each file. The rule also names the *owners*: the relays that get at least one file. | One set of sequence numbers for each rule |
| Itemized | The share is this list of entries. It describes an image that is still arriving, and files that wait to be moved. | One list for each object |
| Empty | The relay holds no file of the manifest. | One set |

A `summit` or `base` that lacks images which other sites hold, as after a disk replacement, requests only as many as fit. When it runs short
of space, it stops fetching those that it could have evicted, and records each as evicted once a share query has found none of its files. A site with an object store fetches them all.

A processing site keeps each reference file on two relays, on different hosts if it has several, so that one dead host cannot stop its alerts during an outage. A new
reference counts as distributed only when both copies exist, unless a relay is full or has a storage error. The site copies its older
references again when it gives up a relay.

### Transit through a site

Files travel only between neighboring sites. If no neighbor holds an object or is going to fetch it, the site that lacks files asks a site
beyond a neighbor to send them to that neighbor, and then fetches them from there. It does so for the first eight objects of each class.

| The neighbor | Where it keeps the files |
| --- | --- |
| Has evicted the object, or waits for its bucket | On disk, until its next eviction. It evicts the images that another site lacks last. |
| Is a full `summit` or `base`, or has supplied no file in five requests (about 30 s) | In its reserved space, or else in its transit cache. Each class requests 256 MB at a time. |

A site whose own relay reports a storage error and receives no file sends every second pair of requests to its other relays.

If several manifests of an image list one file, its placement is the one in the manifest with the lowest sequence number. An image whose
copies cannot be verified is passed over for a minute, so that other images are evicted. A site reports an image as evicted 1 s before it deletes the files.
Unless every other ledger has acknowledged that, it waits a further 1.5 times `link_timeout_s`, after which none counts its earlier report.

Each release names the share query that preceded it. The relay ignores the release if it has since had another query for the
object from any ledger, if that ledger has reconnected, or if 120 s have passed. It stops claiming the share before it deletes
a file, and answers no query for the object until the deletion ends.

### Custody with three ledgers

One replica of each site is *active*; Commit describes how it is chosen. For a moment a site may have no active
replica or several. That costs time or repeated work, and never a copy.

| Work | Replicas | If several do it at once |
| --- | --- | --- |
| Receipts, results, status, answers to other sites | All | They read the same reports. |
| Inventory to other sites | The active one sends it to every live replica. Siblings exchange theirs. | The newest one counts. A site is reachable while any replica sends one. |
| Manifests from other sites | The active one receives each once, and passes it to its siblings. | A manifest arrives twice. |
| File requests and backup tasks | The active one. The others keep the same queue, and continue it when they take over. | The sending relay merges requests for one file. |
| Eviction and moves | The active one | Each release has its own verified copies, and a relay obeys only the latest query. At worst more space is freed than was needed. |
| Scrubbing | The active one reads the files. Every replica reads its own batches. | A file is read twice. |

A replica that resumes after a pause releases nothing on old evidence: an eviction expires 60 s after its request on the
ledger's clock, and a release 120 s after its query on the relay's. If the other sites read slowly, an eviction may take twice as long
as the one before it did, and repeats its request every 480 s.

### Relation to the Bundle Protocol

Polaris Relay borrows ideas from delay-tolerant networking. **It is not wire-compatible with RFC 5050 or RFC 9171**, and
cannot exchange bundles with their implementations.

| Topic | Bundle Protocol | Polaris Relay |
| --- | --- | --- |
| Custody | RFC 5050 transfers it per bundle, and the previous custodian may then discard its copy. RFC 9171 moves custody out of the core protocol. | Per range of blocks, after a sync. Every site keeps its copy, and reconciliation repairs a custodian that loses one. |
| Retransmission | By a custody timer | By an exchange of held ranges |
| Priority | Three classes in RFC 5050, none in RFC 9171 | Four strict classes, preempting between chunks |
| Age | The Bundle Age block of RFC 9171 | The same idea. An expired deadline lowers priority and never deletes data. |

## A reference with one copy

In two of about 5,000 schedules, a host at `base` died with the only local copy of a reference file, the summit had lost its own, and the ocean
was cut, so no alerts came. A reference counted as distributed with one copy, and the second followed as a move, which waited for every relay:
with a dead host it was never made. Making two copies a condition of the receipt would have withdrawn every reference's receipt at each relay
restart. Instead only the distribution of a new reference waits for the second copy, and copies are made among the relays that answer.
