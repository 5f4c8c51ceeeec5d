# Journal

`decisions/` has one file for each design decision, with every option that was tried and its numbers.
`bugs/` has one file for each bug or kind of bug, by area. An entry describes the code of its time, and
[the manual](../README.md#documentation) describes today's. `scripts/index_journal.py` writes this page.

## decisions

- [Adding alert fields without breaking 0.3.0](decisions/alert-schema-versions.md)
- [Searching alerts](decisions/alert-search.md)
- [Backlogs advance in the order of arrival](decisions/arrival-order.md)
- [The arrivals feed](decisions/arrivals-feed.md)
- [A backlog on a host that is short of CPU time](decisions/backlog-overload.md)
- [Baseline](decisions/baseline.md)
- [Restoring a batch that rots at both ledgers](decisions/batch-restoration.md)
- [Goodput on a slow link that drops briefly](decisions/brief-cuts.md)
- [The built-in subtraction](decisions/builtin-subtraction.md)
- [A relay's event loop under a backlog](decisions/bulk-pause.md)
- [Ten years of catalog, a long backlog, and images with many files](decisions/catalog-scale.md)
- [Certificates and their rotation](decisions/certificate-rotation.md)
- [Columns for the Python client](decisions/columnar-encoding.md)
- [The latency of the commands](decisions/command-latency.md)
- [Command start-up](decisions/command-startup.md)
- [Latency and ocean bytes of the commit](decisions/commit-latency.md)
- [Timing a batch to its commit](decisions/commit-time.md)
- [A cursor under 4 KB](decisions/cursor.md)
- [What the dashboard measures](decisions/dashboard.md)
- [Worker processes, threads or several relays](decisions/data-path-designs.md)
- [An image is its declaration](decisions/declarations.md)
- [Defocused frames, wide references and sensitivity](decisions/defocused-frames.md)
- [Delivery times are recorded (K81, K137, K397)](decisions/delivery-records.md)
- [Design review](decisions/design-review.md)
- [Edge sites](decisions/edge-sites.md)
- [The clock of embargoes](decisions/embargo-clock.md)
- [Independent review of the encrypted streams](decisions/encrypted-streams-review.md)
- [Encrypted data streams in threads](decisions/encrypted-streams.md)
- [The watcher takes each file's exposure from the file](decisions/exposure-keys.md)
- [Which HDUs are searched, how they are numbered, and what a crash costs](decisions/extension-selection.md)
- [External pipelines](decisions/external-pipelines.md)
- [Extra faults in the simulator and the audit](decisions/extra-faults.md)
- [A plug-in's own fields](decisions/extra-fields.md)
- [Why the standby published every image on a small host](decisions/failover-threshold.md)
- [Fan-out to 5,000 subscribers](decisions/fan-out.md)
- [A costly subscriber delays only itself](decisions/filter-cost.md)
- [The first start on a small machine](decisions/first-start.md)
- [What a flap costs](decisions/flap-cost.md)
- [Flow control](decisions/flow-control.md)
- [Flags, calibrated fluxes and footprints (K399, K400)](decisions/footprints.md)
- [Fields whose sources are galaxies](decisions/galaxy-profiles.md)
- [Process metrics of a gateway with several workers](decisions/gateway-process-metrics.md)
- [Goodput against other movers, and TCP against paced UDP](decisions/goodput-peers.md)
- [Chunk size and group commit](decisions/group-commit.md)
- [A relay that never keeps a channel](decisions/handshake-storms.md)
- [Magnitudes](decisions/header-magnitudes.md)
- [Sky positions from headers](decisions/header-positions.md)
- [Exposure times from headers](decisions/header-times.md)
- [Where the alert latency goes](decisions/headline-latency.md)
- [One health model](decisions/health-model.md)
- [Light curves, coverage and histories](decisions/histories.md)
- [Keeping a replaced host out](decisions/host-replacement.md)
- [Idle channels](decisions/idle-channels.md)
- [Idle streams and announcements at a high batch rate](decisions/idle-streams.md)
- [The processor time of an image, by process and stage](decisions/image-budget.md)
- [The ingest client](decisions/ingest-client.md)
- [The cost of one image, from the camera to "saved"](decisions/ingest-streams.md)
- [Instrument keywords](decisions/instrument-keywords.md)
- [Several instruments on one cluster (K381, K382)](decisions/instruments.md)
- [A relay crashed after an interrupted upload](decisions/interrupted-upload-crash.md)
- [Which Kafka errors end the export](decisions/kafka-errors.md)
- [Small batches do not wait behind a large one](decisions/large-batches.md)
- [Lateness is judged where the batch arrives](decisions/late-at-the-subscriber.md)
- [Moving clients between ledger replicas](decisions/ledger-failover-in-clients.md)
- [Memory and descriptors of ledgers and gateways](decisions/ledger-memory.md)
- [An overloaded ledger](decisions/ledger-overload.md)
- [The ledger's step, and the cost of an image](decisions/ledger-step.md)
- [Caps on a link](decisions/link-caps.md)
- [Link emulator](decisions/link-emulator.md)
- [Input that lossy compression has made ambiguous (K95, K239, K322, K375)](decisions/lossy-input.md)
- [Five kinds of manifest, and a ledger without a shared state object](decisions/manifest-kinds.md)
- [Memory growth through a night](decisions/memory-growth.md)
- [Bundles of messages](decisions/message-bundles.md)
- [Requests name a submission, and "saved" lists bytes](decisions/named-submissions.md)
- [`subscribe --exec` and `fetch --packets`](decisions/notifications-and-packet-downloads.md)
- [A bucket as a site's copy](decisions/object-store.md)
- [Removing OpenCV](decisions/opencv.md)
- [Trying the pipeline on files that it was not tuned on](decisions/other-real-files.md)
- [Restarts while main is unreachable](decisions/outage-restarts.md)
- [Packages and their imports](decisions/package-structure.md)
- [Images that lack a declared file](decisions/partial-images.md)
- [Committing with the summit and one partner](decisions/partner-commit.md)
- [CPU cost of the pipeline](decisions/pipeline-cost.md)
- [Explicit vectors in the decoder and the filters](decisions/pipeline-vectors.md)
- [Pixels and extensions that are not sky](decisions/pixels-that-are-not-sky.md)
- [Placement of detectors on relays](decisions/placement.md)
- [Power loss and a destroyed site, on separate machines](decisions/power-loss.md)
- [Programs, embargo and private alerts](decisions/programs.md)
- [The promise audit of release 0.4](decisions/promise-audit-0.4.md)
- [The promise audit of release 0.5](decisions/promise-audit-0.5.md)
- [The promise audit of release 0.7](decisions/promise-audit-0.7.md)
- [The promise audit](decisions/promise-audit.md)
- [A publicly trusted certificate at a gateway](decisions/public-certificate.md)
- [The cost of publication](decisions/publication-cost.md)
- [Keeping queries away from commits and live batches](decisions/query-isolation.md)
- [Batches on a link that is slow but alive](decisions/racing-messages.md)
- [Which rate control rules the measurements support](decisions/rate-control.md)
- [Real-size frames on separate machines](decisions/real-size.md)
- [Receipts as a function of relay reports](decisions/receipts.md)
- [Reconciliation by sequence sets, and one pull path for every repair](decisions/reconciliation.md)
- [Reconnection storms](decisions/reconnection-storms.md)
- [The proposer, not the summit, decides an image's reference](decisions/reference-resolution.md)
- [Registering the reference](decisions/registration.md)
- [A relay's cost for each file and each image](decisions/relay-cost.md)
- [Reliability](decisions/reliability.md)
- [The commit with three ledgers a site](decisions/replicated-commit.md)
- [Custody with three ledgers a site](decisions/replicated-custody.md)
- [The first batch after a whole site's restart](decisions/restart-timers.md)
- [Revocable readers and the token key's rotation](decisions/revocable-credentials.md)
- [Decoding Rice tiles](decisions/rice-decoding.md)
- [Two cameras with one image ID](decisions/rival-submissions.md)
- [Upgrading from 724a9bb](decisions/rolling-upgrade.md)
- [The four link-failure scenarios and their contrasts](decisions/scenarios.md)
- [One scheduling key, and bytes that were sent twice](decisions/scheduling-key.md)
- [The page for scientists](decisions/scientist-page.md)
- [Sealing from the relays' reports](decisions/sealing-from-reports.md)
- [One second copy, and repair by risk](decisions/second-copy.md)
- [The deterministic simulator](decisions/simulator.md)
- [Recovery after a site's restart, and under overload](decisions/site-recovery.md)
- [A relay that is slow but alive](decisions/slow-relay.md)
- [A client that installs in under 100 MB](decisions/small-client.md)
- [Announcements from a standby gateway](decisions/standby-announcements.md)
- [Hot standby or processing on demand](decisions/standby-mode.md)
- [The audit checks which alerts stand](decisions/standing-alerts-audit.md)
- [The pauses between a ledger's steps](decisions/step-pacing.md)
- [A stream that stops, and a link that completes no image](decisions/stopped-streams.md)
- [Storage errors and refused files](decisions/storage-errors.md)
- [The storage half of the data path](decisions/storage-path.md)
- [Processes against threads in a relay](decisions/store-process.md)
- [Work once for each batch and each group of streams](decisions/stream-groups.md)
- [The stream in browsers, behind nginx and in line readers](decisions/stream-in-browsers.md)
- [The subscriber client and the Kafka export](decisions/subscriber-client.md)
- [Tokens that work in a partition and can be revoked](decisions/subscriber-tokens.md)
- [The subtraction as its own package](decisions/subtraction-package.md)
- [The summit's streams, space and memory](decisions/summit-budgets.md)
- [A summit host that returns to a snapshot](decisions/summit-rollback.md)
- [One mechanism for alerts that a batch lacks](decisions/supplementary-images.md)
- [Scheduling the test suite](decisions/test-scheduling.md)
- [Making BBR deliver a burst](decisions/transport-congestion.md)
- [Detecting link failures](decisions/transport-failure-detection.md)
- [Urgent messages on a lossy link](decisions/transport-messages.md)
- [Stream pools that follow the load](decisions/transport-pools.md)
- [Filling a long link sooner](decisions/transport-ramp.md)
- [Channels that stayed slow](decisions/transport-recovery.md)
- [Streams, chunks and processes](decisions/transport-streams.md)
- [Alarms that stay true](decisions/true-alarms.md)
- [A batch does not wait for a dead summit host](decisions/unreachable-files.md)
- [One variance model for the subtraction](decisions/variance-model.md)
- [Recovery, quarantine and the release of registers](decisions/voter-recovery.md)
- [Matching watch lists with a grid](decisions/watch-list-grid.md)
- [Detecting a hung node](decisions/watchdog.md)
- [What makes two watched files the same exposure](decisions/watcher-identity.md)
- [Reading watch lists and regions without guessing](decisions/watchlist-files.md)
- [Watch lists that need no replication](decisions/watchlists.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [A whole night on separate machines](decisions/whole-night.md)
- [The whole target on separate machines](decisions/whole-target.md)
- [Withdrawals and superseding images](decisions/withdrawals.md)
- [The workers' cost: shared calls, fixed costs and prepared references](decisions/worker-cost.md)

## bugs

- [Suspected bugs](bugs/suspected-bugs.md)

## bugs/access

- [K772, K773, K783, K873: Files got the program or the embargo of something else (fixed, with a remnant for stored images)](bugs/access/k772-k773-k783-terms-of-a-file.md)
- [K774: One wall clock ended an embargo (fixed)](bugs/access/k774-clock-step-ends-embargo.md)
- [K775: A replaced or removed node's certificate still read private images](bugs/access/k775-replaced-host-reads-private-images.md)
- [K776: A leaked token key revoked its successor](bugs/access/k776-leaked-key-revokes-new-key.md)
- [K777, K778: Revocations that no node received](bugs/access/k777-k778-undelivered-revocations.md)
- [K779, K680: Private references and rivals showed through public images (fixed)](bugs/access/k779-k680-private-references-and-rivals.md)
- [K780, K781: Requests without limits stalled a ledger or broke listings (fixed)](bugs/access/k780-k781-limits-of-requests.md)
- [K782, K784, K805: Rights made a tool omit images or report a false gap (fixed)](bugs/access/k782-k784-k805-omitted-images.md)
- [K891, K892: A returning node's certificate, and a token that the backup lacks](bugs/access/k891-k892-restored-and-returning-credentials.md)
- [K923, K924: Cameras and edge sites got private data (edge sites fixed, cameras in part)](bugs/access/k923-k924-cameras-and-edge-sites.md)
- [K1000, K1001: An edge gateway answered a member as complete without the withheld batches (fixed)](bugs/access/k1000-k1001-edge-answers-without-withheld-batches.md)
- [K1002, K1020: Further files of a key got the terms of another exposure (fixed)](bugs/access/k1002-k1020-further-files-of-a-key.md)
- [K1090: An undated science detector of another program joined a public image (fixed)](bugs/access/k1090-undated-detector-of-another-program.md)

## bugs/commit

- [K48: two batches for one ID after the loss of the summit's disks](bugs/commit/k48-two-batches.md)
- [K49: a restored batch named another reference](bugs/commit/k49-restored-batch-reference.md)
- [K61: a batch within every limit exceeded the message size](bugs/commit/k61-oversized-value.md)
- [K63: images waited for their partner although a path was up](bugs/commit/k63-absent-partner.md)
- [K64: Images wait with 30 nodes on 8 cores (open)](bugs/commit/k64-waits-on-eight-cores.md)
- [K66: A batch of an earlier release cannot be recomputed (open)](bugs/commit/k66-recomputation-after-upgrade.md)
- [K143: a vote log stayed complete across a downgrade](bugs/commit/k143-vote-log-after-downgrade.md)
- [K196: a refused vote made an image wait](bugs/commit/k196-refused-vote-logged.md)
- [K228: two batches that release 0.5.0 had left were published again](bugs/commit/k228-inherited-batches-published-again.md)
- [K250: an emptied site made a gateway current too early](bugs/commit/k250-emptied-site-counts-as-evidence.md)
- [K296: a gateway was current while only a dead proposer knew a commit](bugs/commit/k296-commit-known-only-to-dead-proposer.md)
- [K317: A resumed ledger counted as evidence for its whole site](bugs/commit/k317-resumed-ledger-is-evidence.md)
- [K320: a summit forgot an accepted value, and a gateway was current without its batch](bugs/commit/k320-forgotten-acceptance.md)
- [K341: One image got two batches after the summit returned to release 0.5.0](bugs/commit/k341-downgraded-summit-gives-two-batches.md)
- [K357: A new or emptied ledger counted old batches as new commits](bugs/commit/k357-refill-counts-old-commits.md)
- [K495: A restarted proposer gave evidence before it had its own batch again](bugs/commit/k495-restarted-proposer-gives-evidence.md)
- [K852: after the loss of three sites, images got second batches although the archive had the first](bugs/commit/k852-second-batches-beside-the-archive.md)
- [K895: A host with a configuration from before `hosts grow` gave an image two batches](bugs/commit/k895-configuration-from-before-growth.md)

## bugs/delivery

- [K6: concurrent fetches left another image's bytes](bugs/delivery/k6-concurrent-fetch.md)
- [K12: `fetch` wrote nothing of an unsealed partial image](bugs/delivery/k12-fetch-unsealed-image.md)
- [K67: A gateway was current before it knew what it had missed](bugs/delivery/k67-current-without-evidence.md)
- [K68: Listings omitted published images in an ocean outage](bugs/delivery/k68-listing-omits-images.md)
- [K70: `export kafka --start TIME` committed an empty cursor](bugs/delivery/k70-kafka-start-not-committed.md)
- [K71: A subscriber stayed at a gateway that could not get its batches](bugs/delivery/k71-subscriber-stays-behind-full-disk.md)
- [K72: A packet stream delivered nothing while pixels were unreachable](bugs/delivery/k72-packet-stream-starves.md)
- [K76: A batch of over 512 MiB blocked its subscriber](bugs/delivery/k76-oversized-batch-blocks-stream.md)
- [K77: Corruption of an open watch list went undetected](bugs/delivery/k77-corrupt-open-watchlist.md)
- [K78: A cursor from a refilling gateway got status 503 for good](bugs/delivery/k78-cursor-from-refilling-gateway.md)
- [K79: "Not found" stood for "cannot tell"](bugs/delivery/k79-not-found-means-cannot-tell.md)
- [K88: `fetch --batch` stopped at its token's rate limit](bugs/delivery/k88-fetch-stops-at-rate-limit.md)
- [K109: NaN in an extra text field became "nan"](bugs/delivery/k109-nan-in-text.md)
- [K110: Alerts of some detector names could not be looked up](bugs/delivery/k110-detector-name-in-route.md)
- [K112: Three malformed responses to listings and searches](bugs/delivery/k112-malformed-query-responses.md)
- [K113: A slow packet stream completed no batch](bugs/delivery/k113-slow-packet-stream.md)
- [K115: A listing omitted pending images while the ledger was down](bugs/delivery/k115-listing-without-ledger.md)
- [K117: A readout time after the year 4999 stopped `subscribe`](bugs/delivery/k117-readout-after-year-4999.md)
- [K118: The cursor passed batches that were still in a pipe](bugs/delivery/k118-cursor-passes-pipe-buffer.md)
- [K119: With one URL, single requests never tried another gateway](bugs/delivery/k119-one-url-no-discovery.md)
- [K120: `fetch --batch --format avro` wrote invalid Avro for several images](bugs/delivery/k120-concatenated-avro-containers.md)
- [K130: `subscribe --timeout` did not save the cursor of its last batch](bugs/delivery/k130-timeout-loses-cursor.md)
- [K131: `--start latest` replayed the batches of an outage](bugs/delivery/k131-latest-from-stale-gateway.md)
- [K137: a late batch had `late=false` after a step of the camera's clock](bugs/delivery/k137-age-after-camera-clock-step.md)
- [K168: A listing from a cut-off ledger counted as complete](bugs/delivery/k168-listing-from-cut-off-ledger.md)
- [K170: `subscribe --timeout` did not expire during a replay](bugs/delivery/k170-subscribe-ignores-timeout.md)
- [K230: A gateway without a valid token key ended its subscribers](bugs/delivery/k230-gateway-without-a-valid-key.md)
- [K231: A delivery by a site that had just returned went unrecorded](bugs/delivery/k231-delivery-after-a-site-returns.md)
- [K283: A clock step at one gateway ended its subscribers](bugs/delivery/k283-gateway-clock-ends-subscribers.md)
- [K316: A subscriber stayed at a cut-off gateway while `base` published](bugs/delivery/k316-subscriber-stays-at-a-cut-off-gateway.md)
- [K334: `fetch` asked for a retry when every file was abandoned](bugs/delivery/k334-fetch-without-files.md)
- [K356: A gateway kept a wrong `late` flag after it had received the camera's clock](bugs/delivery/k356-cached-age-without-clock-sample.md)
- [K392, K393: an incomplete answer looked like a success](bugs/delivery/k392-incomplete-answers.md)
- [K394, K395, K396: cursor files, Kafka envelopes and proxies](bugs/delivery/k394-subscriber-state-and-proxies.md)
- [K402: A site's return started a reconnection storm that did not end](bugs/delivery/k402-reconnection-storm.md)
- [K430, K431: A reverse proxy's reply was taken for a gateway's](bugs/delivery/k430-proxy-replies.md)
- [K432, K433: A gateway's certificate expired](bugs/delivery/k432-expired-gateway-certificate.md)
- [K434: A proxy's cut body or cached listing condemned intact objects](bugs/delivery/k434-bucket-proxy-replies.md)
- [K435: Processes of an attempt that raised an exception survived](bugs/delivery/k435-processes-of-a-failed-attempt.md)
- [K436: A listing lacks the images that a cut-off summit holds](bugs/delivery/k436-listing-in-a-summit-outage.md)
- [K437: An `ImportError` on one detector withheld the whole batch](bugs/delivery/k437-import-error-on-one-detector.md)
- [K506: the instruments with the shortest deadline were served last](bugs/delivery/k506-short-deadlines-served-last.md)
- [K507: wrong late flags under overload](bugs/delivery/k507-late-flags-under-overload.md)
- [K526: a summit ledger read its whole vote log before it started](bugs/delivery/k526-vote-log-read-at-start.md)
- [K540: an overloaded site committed nothing for up to 40 s after a ledger's restart or death](bugs/delivery/k540-ballots-in-lockstep.md)
- [K545: a stream that was one deadline behind never caught up](bugs/delivery/k545-expired-rounds-starve-a-stream.md)
- [K546: a group's replay waited for another token's bulk slot](bugs/delivery/k546-replay-waits-for-another-token.md)
- [K547: `late` stayed false after a stall while connecting](bugs/delivery/k547-first-heartbeat-waits-in-the-socket.md)
- [K590: a subscriber needed 5 s to leave a gateway that fell behind](bugs/delivery/k590-slow-to-leave-a-lagging-gateway.md)
- [K605: lagging streams collapsed a gateway](bugs/delivery/k605-lagging-streams-collapse-a-gateway.md)
- [K638 and K639: a repeated packet download kept stale files](bugs/delivery/k638-stale-packet-files.md)
- [K689: backlogs of many epochs shared no work](bugs/delivery/k689-backlogs-of-many-epochs-share-no-work.md)
- [K760: a gateway that had lost its batch index flagged fresh batches as late](bugs/delivery/k760-age-lost-with-the-batch-index.md)
- [K762: `withdraw` and `reprocess` called a published image unknown](bugs/delivery/k762-one-ledger-denies-an-image.md)
- [K785, K786: images that could make no progress held the credits](bugs/delivery/k785-waiting-images-hold-credits.md)
- [K787, K788, K941: cursors grew or expired with many programs](bugs/delivery/k787-stored-cursor-expires.md)
- [K827, K828: One input ended a connector at every start](bugs/delivery/k827-k828-one-input-ends-a-connector.md)
- [K835 to K839: The gateway's page kept private data, and showed stale or misleading state](bugs/delivery/k835-k839-scientist-page.md)
- [K840: A chain that ends with its key, and a search client that disconnects](bugs/delivery/k840-chain-file-and-early-disconnect.md)
- [K871: a token with the lowest limits could not upload its watch list](bugs/delivery/k871-upload-never-passes-the-rate-limit.md)
- [K875: one withdrawal made small batches wait behind a paced large one](bugs/delivery/k875-small-batches-wait-behind-a-waiting-one.md)
- [K931, K790: a starved relay slows a burst (open)](bugs/delivery/k931-starved-relay-halves-a-burst.md)
- [K940: streams with a history stalled on a saturated gateway](bugs/delivery/k940-histories-starve-on-a-busy-gateway.md)
- [K942: each step that changes a set copies all of its epochs (open)](bugs/delivery/k942-steps-copy-all-epochs.md)
- [K1030, K1031, K1032, K1061: cursors across an upgrade or a clock step](bugs/delivery/k1030-k1032-cursors-across-upgrades.md)

## bugs/displays

- [K829: an edge gateway that could not store batches was healthy](bugs/displays/k829-failing-edge-disk-was-healthy.md)
- [K830: `report` counted one outage twice, and the cluster's start as outages](bugs/displays/k830-report-split-outages.md)
- [K831: the images of one instrument ended the problem of another](bugs/displays/k831-other-instruments-hid-a-failure.md)
- [K832: the dashboard showed withdrawn alerts as valid](bugs/displays/k832-withdrawn-alerts-looked-valid.md)
- [K833: the dashboard showed old data as live, unknown rates as 0, and an estimate as exact](bugs/displays/k833-old-data-looked-live.md)
- [K834: a shortage of space was "Resolved" when the camera gave up](bugs/displays/k834-shortage-ended-with-the-retries.md)
- [K990: `status` was healthy while a relay lacked the active pipeline](bugs/displays/k990-relay-without-active-pipeline.md)
- [K991: `report` judged past nights by today's `deadline_s`](bugs/displays/k991-past-nights-had-todays-deadline.md)
- [K992, K993 and K994: three small faults of commands](bugs/displays/k992-k994-small-faults-of-commands.md)
- [K995: an edge gateway's listings are incomplete, and its delivery times reach no report (open)](bugs/displays/k995-edge-listings-are-incomplete.md)

## bugs/ingest

- [K1: both of two HTTP cameras were told saved](bugs/ingest/k1-http-loser-told-saved.md)
- [K2: a coordinator was told saved for an earlier exposure](bugs/ingest/k2-coordinator-reused-id.md)
- [K3: a file that arrived after its abandonment counted as saved](bugs/ingest/k3-abandoned-file-saved-early.md)
- [K4: a second exposure under a used ID was saved, and then dropped](bugs/ingest/k4-rival-saved-without-alerts.md)
- [K5: one of two held exposures got no alerts](bugs/ingest/k5-isolated-ledgers-hold-two-exposures.md)
- [K7: running camera clients never read their configuration again](bugs/ingest/k7-camera-keeps-old-configuration.md)
- [K8: the batch of a resubmitted subset named no absent detector](bugs/ingest/k8-resubmitted-subset.md)
- [K9: a declaration of added files was discarded](bugs/ingest/k9-added-files-discarded.md)
- [K11: a retaken exposure kept the age of the first](bugs/ingest/k11-retaken-exposure-keeps-age.md)
- [K13: uploads stayed fresh after their deadline](bugs/ingest/k13-late-uploads-stay-fresh.md)
- [K14: waiting images used up the client's threads](bugs/ingest/k14-waiting-images-use-all-threads.md)
- [K15: an image with half of its files or fewer waited ten minutes](bugs/ingest/k15-half-image-waits.md)
- [K114: a repeated `ingest` kept the labels of the killed run](bugs/ingest/k114-repeated-command-keeps-labels.md)
- [K138: ingesting an evicted image again did not repair its lost file](bugs/ingest/k138-reingest-of-evicted-image.md)
- [K145: a rival image's alerts came again under the next ID](bugs/ingest/k145-rival-submitted-again.md)
- [K146: a rival with compressed files got no alerts](bugs/ingest/k146-compressed-rival-without-alerts.md)
- [K149: a rival image neither named nor took its abandoned files](bugs/ingest/k149-rival-with-abandoned-files.md)
- [K152: A watcher added its files to another exposure's partial image](bugs/ingest/k152-joined-other-exposure.md)
- [K164: Late files of an exposure that release 0.3.0 had saved stayed partial](bugs/ingest/k164-late-files-after-upgrade.md)
- [K177: an HTTP readout host that had lost the ID was still told saved](bugs/ingest/k177-http-host-waits-late.md)
- [K185: a retaken exposure won its ID and still got a conflict](bugs/ingest/k185-retake-false-conflict.md)
- [K186: an abandonment applied to another exposure of the ID](bugs/ingest/k186-abandonment-of-another-exposure.md)
- [K187: an HTTP camera whose sealed rival has lost files is told saved](bugs/ingest/k187-lost-rival-reported-saved.md)
- [K193: a retaken exposure was mixed with the first one's files](bugs/ingest/k193-retake-mixes-exposures.md)
- [K194: a mislabeled rival got no alerts when it was submitted with the right labels](bugs/ingest/k194-relabeled-rival.md)
- [K205: a rival's late file joined the winner](bugs/ingest/k205-rival-late-file-joins-winner.md)
- [K221: the journal gave a retake the identity of the first exposure](bugs/ingest/k221-journal-completes-retake.md)
- [K227: a copy of a rival image had too few or too many alerts](bugs/ingest/k227-copy-of-incomplete-rival.md)
- [K245: a late file made the summit seal manifests without end](bugs/ingest/k245-late-file-sealed-without-end.md)
- [K246: a readout host's journal added a retake's file to the first exposure](bugs/ingest/k246-host-journal-mixed-a-retake.md)
- [K247: an HTTP coordinator's retake was told saved for the earlier exposure](bugs/ingest/k247-retake-told-saved-before-its-uploads.md)
- [K248: a retake that had won its ID got conflicts](bugs/ingest/k248-winning-retake-got-conflicts.md)
- [K261: a late file of a rival image and of its copy got alerts twice](bugs/ingest/k261-late-file-of-a-copied-rival.md)
- [K262: a wait succeeded at a ledger that was cut off from the loser's](bugs/ingest/k262-loser-at-an-unreachable-ledger.md)
- [K263: `--resubmit` added files to another camera's exposure](bugs/ingest/k263-resubmission-joins-another-camera.md)
- [K264: `status` showed a rival's readout time with the winner's batch](bugs/ingest/k264-status-mixes-two-exposures.md)
- [K265: a ledger that was cut off reported a deleted copy as held](bugs/ingest/k265-held-at-a-cut-off-ledger.md)
- [K268: simultaneous declarations at two summit ledgers got the same space](bugs/ingest/k268-simultaneous-declarations.md)
- [K270: a wait after a refused declaration succeeded for the earlier exposure](bugs/ingest/k270-wait-after-refused-declaration.md)
- [K282: a summit ledger that resumed from a pause reported an added file as saved](bugs/ingest/k282-wait-at-a-resumed-ledger.md)
- [K311: A wait after an unanswered declaration succeeded for the earlier exposure](bugs/ingest/k311-wait-after-an-unanswered-declaration.md)
- [K312: `abandon` of one of two lost files waited until its timeout](bugs/ingest/k312-abandon-one-of-two-lost-files.md)
- [K318: A wait after a failed submission succeeded for the earlier exposure](bugs/ingest/k318-wait-after-a-failed-submission.md)
- [K331: an upload that only one summit host knew was reported as saved by the other two](bugs/ingest/k331-upload-known-to-one-summit-host.md)
- [K332: resubmitted files of another field completed a partial image](bugs/ingest/k332-resubmission-of-another-field.md)
- [K333: a partial image that was declared after its deadline waited ten minutes](bugs/ingest/k333-late-partial-image-waited.md)
- [K336: a copy of a rival image at an isolated summit ledger got alerts again](bugs/ingest/k336-copy-of-a-rival-at-an-isolated-ledger.md)
- [K339: a wait after `ingest_image` compared no digest](bugs/ingest/k339-wait-after-submission.md)
- [K348: a rival image could not abandon a lost file](bugs/ingest/k348-lost-file-of-a-rival.md)
- [K354: a coordinator was told "saved" for a declared file that was never uploaded](bugs/ingest/k354-declared-file-at-a-stale-ledger.md)
- [K362: A wait after a submission that could not read its files was told "saved"](bugs/ingest/k362-wait-after-unreadable-files.md)
- [K371: A coordinator is told "saved" after the summit has lost an abandoned file that had arrived](bugs/ingest/k371-lost-upload-of-an-abandoned-file.md)
- [K377: A fresh image's ingest is slow again behind 1,000 waiting images](bugs/ingest/k377-fresh-ingest-behind-waiting-images.md)
- [K378, K379: the client trusted an ID once it had forgotten its own files](bugs/ingest/k378-client-forgot-its-files.md)
- [K385: an overdue image became "on time" when `polaris ingest` delivered it](bugs/ingest/k385-overdue-image-became-on-time.md)
- [K401: A slow summit published complete images as partial (fixed)](bugs/ingest/k401-slow-summit-sealed-complete-images.md)
- [K410: Another detector took a keyed image's only reference file (fixed)](bugs/ingest/k410-lone-reference-of-another-detector.md)
- [K411: A guider file was counted for a dead detector (fixed)](bugs/ingest/k411-guider-completes-the-count.md)
- [K412: A file was published under the instrument of the majority (fixed)](bugs/ingest/k412-majority-instrument.md)
- [K413: `--instrument 'Acme, Inc'` also selected `Acme` (fixed)](bugs/ingest/k413-comma-in-an-instrument-name.md)
- [K414: A release joined detectors of different exposures (fixed)](bugs/ingest/k414-release-mixes-undated-exposures.md)
- [K415: After a reuse of the key, a late detector was named by its file (fixed)](bugs/ingest/k415-detector-named-by-its-file.md)
- [K416: A sidecar joined an exposure by its detector number (fixed)](bugs/ingest/k416-sidecar-joins-by-a-detector-number.md)
- [K417: Moved files of release 0.6.0 were published again (fixed)](bugs/ingest/k417-moved-files-after-an-upgrade.md)
- [K418: A withheld detector was named nowhere after a loss of the summit (fixed)](bugs/ingest/k418-withheld-file-named-nowhere.md)
- [K419: A keyed rival image was treated as one without a key (fixed)](bugs/ingest/k419-keyed-rival-images.md)
- [K476: One camera's clock set the age of another camera's image (fixed)](bugs/ingest/k476-one-clock-for-all-cameras.md)
- [K525: a declaration just before the close of a partial image](bugs/ingest/k525-declaration-before-the-close.md)
- [A busy summit: one relay for all, and live nodes taken for dead (K530 to K534)](bugs/ingest/k530-busy-summit.md)
- [K930: the summit refused declarations beyond 1,024 open images](bugs/ingest/k930-open-objects-below-the-camera-count.md)

## bugs/operations

- [K69: `verify` passed in an outage while two sites lacked files](bugs/operations/k69-verify-passes-in-outage.md)
- [K73: Rotating the token key readmitted a revoked reader](bugs/operations/k73-rotation-undoes-revocation.md)
- [K74: A replaced or emptied gateway accepted revoked tokens](bugs/operations/k74-replaced-host-keeps-serving.md)
- [K75: A ticket outlived its retired key, and a download its revocation](bugs/operations/k75-access-outlives-revocation.md)
- [K80: `doctor`, `verify` and `status` passed on faults](bugs/operations/k80-checks-pass-on-faults.md)
- [K81: A late image became on time](bugs/operations/k81-late-image-becomes-on-time.md)
- [K82: Tools crashed while configurations differed](bugs/operations/k82-status-crashes-during-change.md)
- [K83: An image from the future stayed the newest](bugs/operations/k83-future-image-stays-newest.md)
- [K84: An unsealed image had no files and no deadline](bugs/operations/k84-unsealed-image-status.md)
- [K85: Wrong forecasts and messages](bugs/operations/k85-dashboard-wording.md)
- [K86: A replaced site waited for its third ledger](bugs/operations/k86-replaced-site-needs-three.md)
- [K87: A new relay with the name of a removed one exited](bugs/operations/k87-added-relay-exits.md)
- [K99: Decimal and compact times in options were misread](bugs/operations/k99-decimal-time-option.md)
- [K116: a second short interruption ended a long upload](bugs/operations/k116-failure-timeout-ignores-progress.md)
- [K121: A restored deployment readmitted a replaced host](bugs/operations/k121-generation-reused.md)
- [K122: `doctor` passed with unusable credentials](bugs/operations/k122-doctor-misses-credentials.md)
- [K128: An outage lasted until a stopped ledger returned](bugs/operations/k128-outage-lasts-until-restart.md)
- [K129: A killed administration command could not be repeated](bugs/operations/k129-interrupted-commands.md)
- [K132: Three wrong figures in `status` and `reference list`](bugs/operations/k132-wrong-status-figures.md)
- [K134: Alert rules disagreed with `status`](bugs/operations/k134-alert-rules-disagree.md)
- [K140: A revoked reader could read a gateway's metrics](bugs/operations/k140-revoked-reader-gets-metrics.md)
- [K141: A reader who was added after `add-ca` was refused](bugs/operations/k141-reader-after-add-ca.md)
- [K142: `status` advised replacing a live host](bugs/operations/k142-advice-to-replace-live-host.md)
- [K150: After two supplements, a new batch was fetched as backlog](bugs/operations/k150-supplements-hide-newest-batches.md)
- [K151: A client that disconnected inside a request body left a traceback](bugs/operations/k151-traceback-after-disconnection.md)
- [K163: `verify` counted a batch once for each manifest](bugs/operations/k163-verify-batch-count.md)
- [K169: `verify` passed although two sites lacked a batch](bugs/operations/k169-verify-misses-batch.md)
- [K171: A gateway outage lasted until a site's only ledger returned](bugs/operations/k171-outage-of-single-ledger.md)
- [K172: An unfinished gateway outage was lost with its disk](bugs/operations/k172-unfinished-outage-lost.md)
- [K201: An outdated bundle readmitted a replaced host](bugs/operations/k201-outdated-bundle-readmits-host.md)
- [K209: A host from a backup before a key rotation admitted a revoked reader](bugs/operations/k209-restored-bundle-admits-revoked-reader.md)
- [K210: A gateway outage was forgotten behind an ocean outage](bugs/operations/k210-outage-forgotten-in-ocean-outage.md)
- [K211: An image that was on time became late when its site returned](bugs/operations/k211-on-time-image-becomes-late.md)
- [K222: An undelivered candidate of `main` counted as on time](bugs/operations/k222-relayed-candidate-counts-as-on-time.md)
- [K223: A running dashboard kept the address of a replaced host](bugs/operations/k223-dashboard-keeps-old-addresses.md)
- [K258: One of two new ledgers waited for the third](bugs/operations/k258-second-replacement-never-joins.md)
- [K276: `status` was healthy while a bucket refused every upload](bugs/operations/k276-status-hides-failing-bucket.md)
- [K284: A killed first `polaris init` could not be repeated](bugs/operations/k284-interrupted-first-init.md)
- [K290: An exchange of every summit relay stopped ingest until the procedure's last step](bugs/operations/k290-summit-relay-exchange-stops-ingest.md)
- [K291: `PolarisPublicationStalled` fired throughout an ocean outage](bugs/operations/k291-false-publication-stalled-alert.md)
- [K298: A reader could not fetch from a bucket that was newer than the reader's bundle](bugs/operations/k298-reader-bundle-predates-a-bucket.md)
- [K369: The cluster was healthy while a processing site could not vote](bugs/operations/k369-abstaining-ledger-is-healthy.md)
- [K398: status and the dashboard did not say which image was affected](bugs/operations/k398-affected-images.md)
- [K551-K554: `fetch` and `reference list` succeed without saved data](bugs/operations/k551-fetch-omits-saved-files.md)
- [K651: `polaris verify` abandoned a ledger that was busy verifying](bugs/operations/k651-verify-abandons-a-busy-ledger.md)
- [K660: `verify` started no repair of a dead relay's files](bugs/operations/k660-verify-starts-no-repair.md)
- [K700: an idle relay opened and closed 25 streams to each partner every 20 seconds](bugs/operations/k700-short-link-counted-as-long.md)
- [K706: an emptied ledger raised a critical alarm for published images](bugs/operations/k706-replica-ready-without-batches.md)
- [K894: A site that has run 0.6.0 for a while loses the instruments of manifests (open)](bugs/operations/k894-downgrade-strips-instruments.md)

## bugs/references

- [K50: A plug-in whose import crashed at one site emptied every batch](bugs/references/k50-plugin-import-crash.md)
- [K51: one `reprocess` published supplements in a loop](bugs/references/k51-endless-supplements.md)
- [K52: the wrong pipeline published](bugs/references/k52-lost-activation.md)
- [K53: waiting images were published with a retired reference](bugs/references/k53-retired-reference-used.md)
- [K54: an obsolete reference or an empty batch after a retirement](bugs/references/k54-reference-after-retirement.md)
- [K55: a late file waited for an uninstalled pipeline](bugs/references/k55-uninstalled-pipeline.md)
- [K56: Wrong pipeline settings passed every check](bugs/references/k56-pipeline-settings.md)
- [K57: Queued pipeline runs stayed fresh after their deadline](bugs/references/k57-late-runs-stay-fresh.md)
- [K58: a fresh image's reference waited behind the backlog](bugs/references/k58-reference-behind-backlog.md)
- [K60: one unreachable reference file stopped every batch](bugs/references/k60-unreachable-reference-file.md)
- [K65: a lost `ProcessRequest` was repeated after minutes](bugs/references/k65-slow-process-retry.md)
- [K133: A change of `[keywords]` made the watcher publish copies again](bugs/references/k133-changed-keywords.md)
- [K135: a duplicate manifest made a replaced reference the newest](bugs/references/k135-duplicate-reference-manifest.md)
- [K136: a confirmed replacement was never used](bugs/references/k136-reference-with-slow-clock.md)
- [K147: the upgrade reverted the pipeline](bugs/references/k147-pipeline-after-upgrade.md)
- [K175: an empty batch blamed the reference for files that had not arrived](bugs/references/k175-false-empty-reason.md)
- [K195: a plug-in that crashed at one site failed its detectors](bugs/references/k195-plugin-crashes-at-one-site.md)
- [K202: a refused reference replaced the confirmed one with its ID](bugs/references/k202-refused-reference-used.md)
- [K206: `reference add` ignored a corrected field or band](bugs/references/k206-relabeled-reference.md)
- [K349: A disk read error was committed as a defect of the FITS file](bugs/references/k349-read-error-fails-detectors.md)
- [K351: Files pair with another detector's reference after a change of `keywords.detector`](bugs/references/k351-detector-keyword-change.md)
- [K353: `reprocess` could not pair an image from before `keywords.detector` was set](bugs/references/k353-reprocess-before-keywords.md)

## bugs/storage

- [K35: a corrupt file counted if its quarantine failed](bugs/storage/k35-corrupt-file-counts.md)
- [K36: a relay on its sibling's backup claimed files that it lacked](bugs/storage/k36-sibling-backup.md)
- [K37: `object_count` was 0 for a relay with the only copy of a file](bugs/storage/k37-drained-relay-count.md)
- [K38: two manifests moved one file back and forth](bugs/storage/k38-endless-rebalancing.md)
- [K39: `base` filled with incomplete images](bugs/storage/k39-full-base-deadlock.md)
- [K40: no repair passed through a `base` that had evicted the image](bugs/storage/k40-repair-behind-evicted-base.md)
- [K41: an object that rotted inside MinIO counted as held](bugs/storage/k41-bucket-bit-rot.md)
- [K42: the summit evicted files of an image that was not saved](bugs/storage/k42-summit-evicts-unsaved-image.md)
- [K43: `verify` hung after the `object_store` table was removed](bugs/storage/k43-verify-after-bucket-removal.md)
- [K44: one absent relay stopped its site's scrubbing](bugs/storage/k44-scrubber-pauses.md)
- [K45: eviction never finished if a round took over 480 s](bugs/storage/k45-slow-eviction-round.md)
- [K46: a fresh image that was only in the summit's bucket was late](bugs/storage/k46-fresh-image-in-bucket.md)
- [K47: local files were never released after a catalog loss](bugs/storage/k47-unclaimed-files-at-bucket-site.md)
- [K59: a lost file stopped its image while a neighbor of the summit was unreachable](bugs/storage/k59-lost-file-with-unreachable-neighbor.md)
- [K62: a node exited if it could not reopen its database](bugs/storage/k62-database-reopening.md)
- [K123: two active ledgers released both of a site's copies (lead L4)](bugs/storage/k123-both-copies-released.md)
- [K124: a relay that could not write blocked the backlog (lead L6)](bugs/storage/k124-unwritable-relay-blocks-backlog.md)
- [K125: one future readout time kept later images on disk (lead L6)](bugs/storage/k125-future-readout-blocks-retention.md)
- [K126: one oversized message dropped the rest of a ledger's step](bugs/storage/k126-dropped-step-messages.md)
- [K127: a site that changed its bucket host by host counted files in the old one](bugs/storage/k127-bucket-changed-host-by-host.md)
- [K139: `base` evicted new images and kept older ones](bugs/storage/k139-eviction-order.md)
- [K144: hedges saturated a link that had become slow](bugs/storage/k144-hedges-saturate-slow-link.md)
- [K148: files stay on a slow link although a fast one is up](bugs/storage/k148-slow-link-beside-bypass.md)
- [K158: An upload replaced another exposure that the bucket could not return](bugs/storage/k158-upload-replaces-unreadable-object.md)
- [K159: A rebuild from the bucket omitted records after server errors](bugs/storage/k159-rebuild-omits-throttled-records.md)
- [K165: a summit with replaced disks fetched and evicted the whole archive](bugs/storage/k165-replaced-summit-fetches-the-archive.md)
- [K166: one future readout time made `base` evict new images and keep an older epoch](bugs/storage/k166-future-readout-hides-an-epoch.md)
- [K167: images that were evicted during an outage of the bucket never reached it](bugs/storage/k167-evicted-images-miss-the-bucket.md)
- [K173: an image that did not fit took the space that completes a partial image](bugs/storage/k173-whole-image-blocks-partial-image.md)
- [K174: partial images that nobody completes filled the summit](bugs/storage/k174-partial-images-fill-the-summit.md)
- [K176: a delayed inventory showed a dead site as holding an image](bugs/storage/k176-delayed-inventory.md)
- [K199: other sites reported an image as held after its eviction](bugs/storage/k199-held-after-eviction.md)
- [K200: the summit made no space for a large image while small ones arrived](bugs/storage/k200-eviction-for-the-wrong-size.md)
- [K203: `abandon` did not free a full summit](bugs/storage/k203-full-summit-seals-nothing.md)
- [K207: a large file was refilled and evicted without end](bugs/storage/k207-large-file-refilled-without-end.md)
- [K208: a site called an image unknown while its bucket had not returned the manifest](bugs/storage/k208-unknown-while-in-the-bucket.md)
- [K212: beside a partial image, small images starved a large one](bugs/storage/k212-large-image-starves.md)
- [K224: the files of aborted exposures filled `summit` and `base`](bugs/storage/k224-losing-uploads-fill-the-disks.md)
- [K225: a summit ledger that restarted on a full disk crashed](bugs/storage/k225-ledger-crashes-on-a-full-disk.md)
- [K249: two summit ledgers granted the same space](bugs/storage/k249-two-ledgers-granted-the-same-space.md)
- [K251: stored images were reported as evicted after a catalog loss and a restart](bugs/storage/k251-stored-images-recorded-as-evicted.md)
- [K266: a relay exceeded `capacity_gb` after the loss of its catalog](bugs/storage/k266-capacity-after-a-catalog-loss.md)
- [K267: an image that was only in a bucket was reported as unknown](bugs/storage/k267-not-found-before-the-bucket-is-listed.md)
- [K275: `reference add` returned while `base` was down with erased disks](bugs/storage/k275-distributed-by-stale-receipt.md)
- [K292: a relay that could not reach its bucket blocked another site's repair](bugs/storage/k292-relay-without-its-bucket.md)
- [K293: a drain never ended while an image had a lost file](bugs/storage/k293-drain-with-a-lost-file.md)
- [K294: a silent bucket at the summit withheld an image's alerts](bugs/storage/k294-summit-releases-an-unprocessed-image.md)
- [K295: the documented HTTP steps never finished while one summit relay was full](bugs/storage/k295-plan-lists-a-full-relay-first.md)
- [K303: a burst of images waits for evictions at a nearly full summit](bugs/storage/k303-burst-at-a-full-summit.md)
- [K314: `status` called an empty disk full](bugs/storage/k314-full-disk-after-an-unused-grant.md)
- [K319: `verify` passed while a second copy that the relay had already missed was absent](bugs/storage/k319-verify-misses-a-detected-second-copy.md)
- [K338: a small site with a bucket did not pass its backlog on](bugs/storage/k338-restored-files-released-before-they-are-sent.md)
- [K347: a site could not restore an image with an abandoned lost file from its bucket](bugs/storage/k347-bucket-lacks-replaced-manifest.md)
- [K350: A relay crashed on a closed database](bugs/storage/k350-closed-database.md)
- [K358: an image with a file named " .." never reached MinIO](bugs/storage/k358-dot-names-never-reach-minio.md)
- [K372: A site with a bucket released nothing for an arriving file that did not fit](bugs/storage/k372-no-release-for-an-arriving-file.md)
- [K388, K389: a proxy's reply or a throttle condemned intact objects](bugs/storage/k388-proxies-condemn-objects.md)
- [K391: a summit without free inodes evicted nothing](bugs/storage/k391-no-free-inodes.md)
- [K496: Second copies fell behind many small images](bugs/storage/k496-second-copies-fall-behind.md)
- [K497: Claims grew with the history when small and large images alternated](bugs/storage/k497-claims-grow-with-history.md)
- [K498: A steady stream of images paused bulk for good](bugs/storage/k498-steady-images-starve-bulk.md)
- [K505: after a burst and a fault, images were saved at 1.5 a second](bugs/storage/k505-saving-collapses.md)
- [K560: a backlog drained slowly while fresh images kept arriving](bugs/storage/k560-backlog-under-a-steady-stream.md)
- [K595, K650: a backlog misses its deadline at a summit with space for one image](bugs/storage/k595-backlog-at-a-summit-with-space-for-one-image.md)
- [K600: small images waited for a mosaic at the receiver's disk](bugs/storage/k600-small-images-wait-for-a-mosaic.md)
- [K606: small images waited behind a mosaic in every channel](bugs/storage/k606-small-images-wait-in-the-channel.md)
- [K618: with eight relays a site, each step of a ledger grew with the history](bugs/storage/k618-fragmented-claims.md)
- [K705: evicting small images stalled every relay of the summit](bugs/storage/k705-evictions-stall-the-relays.md)
- [K765 and K770: second copies and eviction disagreed about space](bugs/storage/k765-evicting-summit-makes-no-second-copy.md)
- [K766: a restart started the timeout of a second copy again](bugs/storage/k766-restart-delays-second-copies.md)
- [K767: one hung disk stopped its site](bugs/storage/k767-hung-disk.md)
- [K768 and K771: a replaced bucket counted as held, and Ceph's listings as an outage](bugs/storage/k768-bucket-returns-to-an-earlier-state.md)
- [K769: `verify` passed after a relay had taken every second copy with it](bugs/storage/k769-verify-misses-lost-second-copies.md)
- [K850, K851: One flipped bit in an index of SQLite gave wrong answers for good (partly open)](bugs/storage/k850-k851-damaged-sqlite-index.md)
- [K853: Corruption that only a gateway's query process read was never repaired (fixed)](bugs/storage/k853-corruption-that-only-a-query-reads.md)
- [K910: a dead relay's evicted images were fetched again](bugs/storage/k910-eviction-record-dies-with-its-relay.md)
- [K911: a catalog that lost its log claimed deleted files](bugs/storage/k911-catalog-loses-commits.md)
- [K912: relays that could not hear each other each used a link's whole cap](bugs/storage/k912-cut-off-relays-exceed-the-cap.md)
- [K913: a small `base` with a bucket filled with incomplete images](bugs/storage/k913-base-full-of-incomplete-images.md)
- [K914: an image from just before a ledger's crash got no second copy](bugs/storage/k914-new-image-taken-for-an-old-one.md)
- [K1010: an isolated summit made no second copy after its ledger's restart](bugs/storage/k1010-isolated-summit-restart.md)
- [K1011: a relay with a hung disk paused although no sibling could take over](bugs/storage/k1011-hung-relay-without-takeover.md)
- [L14 and L15: copies that seemed to be missing](bugs/storage/l14-l15-copies-that-seemed-missing.md)

## bugs/subtraction

- [K93: A filter whose name is a number was dropped](bugs/subtraction/k93-numeric-filter-name.md)
- [K94: Unsigned 64-bit pixels were rounded, and a real-valued `BLANK` was ignored](bugs/subtraction/k94-pixel-scaling.md)
- [K95: Padding and overscan stayed unmasked](bugs/subtraction/k95-unmasked-padding.md)
- [K96: Non-square pixels gave wrong magnitudes](bugs/subtraction/k96-nonsquare-pixels.md)
- [K97: WCS cards were misread, and two WCS were compared at one point](bugs/subtraction/k97-wcs-cards.md)
- [K98: Time cards were ignored or contradicted without a problem entry](bugs/subtraction/k98-time-cards.md)
- [K100: Three values were wrong, with only a warning](bugs/subtraction/k100-wrong-with-a-warning.md)
- [K101: A plug-in's alert had no cutouts](bugs/subtraction/k101-cutouts-without-registration.md)
- [K103: `builtin-1` gives some false alerts and biased fluxes](bugs/subtraction/k103-subtraction-limits.md)
- [K104: Unsigned PLIO images decoded 32,768 too high](bugs/subtraction/k104-unsigned-plio.md)
- [K105: Half of an image was silently not searched](bugs/subtraction/k105-partly-searched-image.md)
- [K106: A zero point per second was corrected twice](bugs/subtraction/k106-count-rate-unit.md)
- [K107: Dead pixels had a high reliability](bugs/subtraction/k107-dead-pixel-reliability.md)
- [K108: Masks on a plug-in's columns were ignored](bugs/subtraction/k108-masked-detections.md)
- [K111: A flat-fielded science frame counted as a calibration frame](bugs/subtraction/k111-calibrated-frame-type.md)
- [K178: Quiet sky was masked as quantized padding](bugs/subtraction/k178-quiet-sky-masked.md)
- [K182: A comment selected another time of day](bugs/subtraction/k182-comment-selects-time.md)
- [K183: `Dark (bias subtracted)` counted as science](bugs/subtraction/k183-calibrated-dark.md)
- [K184: `FILTER=3` with `FILTNAM1='R'` became the band `3+R`](bugs/subtraction/k184-wheel-position-in-band.md)
- [K204: A narrow region with higher noise gave false alerts](bugs/subtraction/k204-narrow-noisy-region.md)
- [K233: Quantized sky with few counts was masked as padding](bugs/subtraction/k233-quantized-low-count-sky.md)
- [K234: The flux correction for galaxies lowered right fluxes of stars](bugs/subtraction/k234-flux-correction-of-moffat-stars.md)
- [K235: A large, coarsely quantized frame timed out](bugs/subtraction/k235-large-coarse-frame-timeout.md)
- [K237: `TIMEZERO` was ignored](bugs/subtraction/k237-timezero-ignored.md)
- [K238: Padding stayed unmasked in an integer image with correlated noise](bugs/subtraction/k238-padding-in-smooth-integer-image.md)
- [K239: Padding with an unknown compression error stayed unmasked](bugs/subtraction/k239-padding-with-unknown-error.md)
- [K259: Masking failed on an image with replicated pixels](bugs/subtraction/k259-replicated-pixels-crash-masking.md)
- [K286: Undersampled, shifted stars gave false alerts](bugs/subtraction/k286-undersampled-shifted-stars.md)
- [K287: Faint stars biased magnitudes and fluxes](bugs/subtraction/k287-faint-stars-bias-magnitudes.md)
- [K288: Stars with wings got a false warning about their fluxes](bugs/subtraction/k288-false-flux-warning.md)
- [K289: Wide rings without paired sources were subtracted unregistered](bugs/subtraction/k289-wide-rings-unregistered.md)
- [K300: Transients in a star cluster were missed](bugs/subtraction/k300-cluster-transients-missed.md)
- [K301: Dim sky beside padding was masked](bugs/subtraction/k301-dim-sky-beside-padding.md)
- [K302: A bright star's change was missed if the other stars were faint](bugs/subtraction/k302-bright-variable-among-faint-stars.md)
- [K309: A transient on a galaxy was missed among undersampled stars](bugs/subtraction/k309-transient-on-galaxy-undersampled.md)
- [K315: Wrong fluxes in a nebula had no warning](bugs/subtraction/k315-nebula-flux-warning-lost.md)
- [K321: Transients in a nebula were missed](bugs/subtraction/k321-transients-in-a-nebula.md)
- [K322: HCOMPRESS with a scale turned undefined pixels into false alerts](bugs/subtraction/k322-hcompress-undefined-pixels.md)
- [K323: A sky of few counts gave false alerts](bugs/subtraction/k323-sky-of-few-counts.md)
- [K324: Seeing that varied over a frame biased fluxes](bugs/subtraction/k324-varying-seeing.md)
- [K325: The tolerance of undersampled stars hid transients on galaxies](bugs/subtraction/k325-galaxy-among-undersampled-stars.md)
- [K326: Scattered undefined pixels biased fluxes](bugs/subtraction/k326-scattered-undefined-pixels.md)
- [K352: `builtin-1` raised IndexError for a match without overlap](bugs/subtraction/k352-match-without-overlap.md)
- [K359: A transient on a galaxy was missed among faint stars](bugs/subtraction/k359-transient-on-galaxy-among-faint-stars.md)
- [K373: A faint sky near the `BLANK` value was masked](bugs/subtraction/k373-sky-near-blank-masked.md)
- [K374: Scattered undefined pixels gave too high fluxes among galaxies](bugs/subtraction/k374-undefined-pixels-exclude-stars.md)
- [K375: The darker part of a floating-point HCOMPRESS tile is masked](bugs/subtraction/k375-darker-part-of-a-tile-masked.md)
- [K386, K387: A plug-in changed a stored file, and its children outlived its timeout](bugs/subtraction/k386-plug-in-isolation.md)
- [K450: An unsearched part of a detector looked like a non-detection](bugs/subtraction/k450-unsearched-area.md)
- [K451: The zero point of an alert depended on the other alerts](bugs/subtraction/k451-zero-point-under-cloud.md)
- [K460 to K468: Open finds after the variance model](bugs/subtraction/k460-finds-after-the-variance-model.md)
- [K460, K466: The local scatter of the flux scale](bugs/subtraction/k460-scatter-of-the-flux-scale.md)
- [K465, K467, K103: Fluxes of blends and of unusual profiles; K485: halos; K468 is open](bugs/subtraction/k465-blends-and-asymmetric-profiles.md)
- [K480, K490: Gain steps of small amplifiers, and small padded patches](bugs/subtraction/k480-k490-gain-steps-and-small-patches.md)
- [K635 to K637: a light curve stated limits that did not hold, and lost times](bugs/subtraction/k635-limits-that-do-not-hold.md)
- [K670: The error of a bright source did not cover the bias of its flux](bugs/subtraction/k670-bias-of-bright-sources.md)
- [K763: a frame of the right field was refused as another field](bugs/subtraction/k763-right-field-refused.md)
- [K810 to K812, K821: Other pipelines' results ignored what the relay knew](bugs/subtraction/k810-k812-external-results-not-calibrated.md)
- [K813 to K816: A program's inputs were shared, stale or awaited for ever, and its table was misread](bugs/subtraction/k813-k816-inputs-and-tables-of-programs.md)
- [K817: One damaged file of numba's cache stopped a node at every start](bugs/subtraction/k817-damaged-numba-cache.md)
- [K818: a cutout kept a small pointing error](bugs/subtraction/k818-cutout-wcs.md)
- [K819: `referenceDistance` missed faint stars in bad seeing](bugs/subtraction/k819-reference-distance-in-bad-seeing.md)
- [K820: a footprint's edges were great circles](bugs/subtraction/k820-curved-edges.md)
- [K980: a retry kept the footprints of extensions whose alerts it dropped](bugs/subtraction/k980-retry-keeps-footprints.md)
- [K981: a TPV header with `CDELT` gave positions that were degrees off](bugs/subtraction/k981-tpv-with-cdelt.md)
- [K822, K982: the right field was refused because its two lists of sources differed](bugs/subtraction/k982-source-lists-that-differ.md)
- [K1054: A cloud whose stars had no alerts was not mapped](bugs/subtraction/k1054-cloud-over-stars-without-alerts.md)

## bugs/tests

- [K337: The audit rejected a claim of an object whose damage nobody could know](bugs/tests/k337-audit-rejects-undetected-bucket-damage.md)
- [K1060: a test's public streams were sometimes empty](bugs/tests/k1060-visits-mix-programs-in-one-epoch.md)
- [T1: The simulator excused waits and avoided faults](bugs/tests/t1-simulator-excuses.md)
- [T2: The audit excused false replies](bugs/tests/t2-audit-excuses.md)
- [T3: Tests that earlier commits had loosened](bugs/tests/t3-weakened-tests.md)
- [T4: four tests depended on a product timer in real time](bugs/tests/t4-real-time-timers.md)
- [T5: Browser tests repeated themselves after a network change](bugs/tests/t5-browser-retries.md)

## bugs/watcher

- [K10: an image that was sealed with only a sidecar made its science files a rival](bugs/watcher/k10-sidecar-only-image.md)
- [K16: A file that was overwritten in place went unseen](bugs/watcher/k16-overwritten-in-place.md)
- [K17: A memory-mapped file was archived as zeros](bugs/watcher/k17-mapped-file.md)
- [K18: A dropped detector was filled from the next exposure](bugs/watcher/k18-mixed-exposures.md)
- [K19: The watcher ignored documented time cards](bugs/watcher/k19-time-of-day-cards.md)
- [K20: A moved exposure with a taken ID was never uploaded](bugs/watcher/k20-moved-exposure.md)
- [K21: Partial images blocked notices and uploads](bugs/watcher/k21-partial-image-blocks.md)
- [K22: Two files with one name crashed the watcher](bugs/watcher/k22-duplicate-name.md)
- [K23: An exposure that was compressed while unsaved lost its alerts](bugs/watcher/k23-compressed-before-loss.md)
- [K24: A header edit of floating-point tiles published twice](bugs/watcher/k24-quantized-header-edit.md)
- [K25: Two watchers with one journal published twice](bugs/watcher/k25-two-watchers.md)
- [K26: A watcher without its journal published changed files again (fixed, except for changed undated files of release 0.6)](bugs/watcher/k26-lost-journal.md)
- [K27: A notice named only paths](bugs/watcher/k27-notice-contents.md)
- [K28: Short images lowered the expected count](bugs/watcher/k28-unnamed-absent-detectors.md)
- [K29: A late file whose name was taken got no alerts (superseded)](bugs/watcher/k29-late-file-with-taken-name.md)
- [K30: A FITS file without data kept its image partial](bugs/watcher/k30-header-only-file.md)
- [K31: A dead detector that came first was split from its image](bugs/watcher/k31-dead-detector-first.md)
- [K32: An early sidecar took the image ID](bugs/watcher/k32-early-sidecar.md)
- [K33: A backlog delayed fresh images](bugs/watcher/k33-backlog.md)
- [K34: An image that was saved while its files were away got no notice](bugs/watcher/k34-empty-mount-point.md)
- [K153: A renamed and compressed exposure was published twice](bugs/watcher/k153-renamed-version.md)
- [K154: New exposures with only a date were archived without alerts](bugs/watcher/k154-date-only-versions.md)
- [K157: K24 remained for files in a journal of release 0.5](bugs/watcher/k157-quantized-edit-after-upgrade.md)
- [K160: A dead detector without the reference's file name left its image](bugs/watcher/k160-dead-detector-other-name.md)
- [K161: K26 remained for a compressed image with a late file](bugs/watcher/k161-lost-journal-late-file.md)
- [K162: An image stayed partial after its late file had arrived](bugs/watcher/k162-late-file-leaves-partial.md)
- [K188: New, coarsely quantized exposures were archived without alerts](bugs/watcher/k188-coarse-sample-matches.md)
- [K189: The second of two simultaneous bands got no alerts](bugs/watcher/k189-simultaneous-bands.md)
- [K190: Incomplete exposures in reused paths were overwritten before their submission](bugs/watcher/k190-overwritten-before-timeout.md)
- [K191: A preview copy of one detector repeated its alerts](bugs/watcher/k191-preview-copy.md)
- [K192: A notice for a rival's moved files named the winner's ID](bugs/watcher/k192-notice-names-winner.md)
- [K197: A watched late file of a rival image became a partial image](bugs/watcher/k197-late-file-of-a-watched-rival.md)
- [K198: The next exposure's early sidecar joined the previous image (superseded)](bugs/watcher/k198-early-sidecar-of-the-next-exposure.md)
- [K213: A sidecar joined another exposure, and replaced its dropped detector](bugs/watcher/k213-sidecar-joins-another-exposure.md)
- [K214: New mosaics got no alerts if their first extension repeated its pixels](bugs/watcher/k214-stuck-first-extension.md)
- [K215: Integer tiles that were encoded again were published again (superseded)](bugs/watcher/k215-integer-tiles-published-twice.md)
- [K216: A mosaic whose extensions were appended slowly was published several times (superseded)](bugs/watcher/k216-appended-extensions.md)
- [K217: Undated exposures took a dropped detector from the next one (superseded)](bugs/watcher/k217-undated-exposures-mixed.md)
- [K218: A FITS table counted as a detector](bugs/watcher/k218-fits-table-counts-as-detector.md)
- [K219: A compressed copy that was being written was declared as a missing detector](bugs/watcher/k219-unfinished-compressed-copy.md)
- [K220: A late detector did not join an image whose files shared its base name](bugs/watcher/k220-late-file-with-equal-base-name.md)
- [K226: A watcher with a new journal tried every earlier ID of a reused path](bugs/watcher/k226-new-journal-probes-every-id.md)
- [K229: An image was never saved if a relay lost a file that the camera had changed](bugs/watcher/k229-changed-file-lost-with-one-relay.md)
- [K232: A time edit of a quantized mosaic published it again](bugs/watcher/k232-time-edit-of-quantized-mosaic.md)
- [K240: The wait for announced extensions lost exposures](bugs/watcher/k240-nextend-wait-lost-exposures.md)
- [K241: A header edit repeated or split a spooled exposure](bugs/watcher/k241-edited-spooled-exposure.md)
- [K242: An exposure's own sidecar was excluded (superseded)](bugs/watcher/k242-own-sidecar-excluded.md)
- [K243: A detector with an unpublished preview got no alerts, or got them twice (superseded)](bugs/watcher/k243-unpublished-preview.md)
- [K244: A restarted watcher discarded a spooled exposure](bugs/watcher/k244-restart-discards-spool.md)
- [K256: A deferred notice detached the FITS records from their image](bugs/watcher/k256-deferred-notice-detached-records.md)
- [K257: A saved sidecar with a deferred notice joined the next exposure](bugs/watcher/k257-saved-sidecar-joined-next-exposure.md)
- [K260: The next exposure's timestamped sidecar replaced a dropped detector](bugs/watcher/k260-timestamped-sidecar-joins-previous-image.md)
- [K271: A spooled exposure lost the frame of a stuck detector](bugs/watcher/k271-stuck-detector-in-spool.md)
- [K272: A mosaic with a stuck first image got no alerts](bugs/watcher/k272-stuck-first-image-without-other-samples.md)
- [K273: Exposures under 5 s apart mixed after a dropped detector (superseded)](bugs/watcher/k273-fast-exposures-mix.md)
- [K274: The sidecar of a renamed directory joined a new exposure](bugs/watcher/k274-moved-sidecar-joins-new-exposure.md)
- [K277: After one short exposure, every later one was split](bugs/watcher/k277-lowered-file-count.md)
- [K278: A watched link was not followed to its next target](bugs/watcher/k278-watched-link.md)
- [K279: A constant sidecar got its notice before its exposure arrived](bugs/watcher/k279-constant-sidecar.md)
- [K280: Quantized exposures of one field got no alerts under a reused path (fixed; the rest is outside the fault model)](bugs/watcher/k280-static-structure-hides-noise.md)
- [K281: A watcher took another camera's simultaneous exposure for its own (superseded)](bugs/watcher/k281-second-channel.md)
- [K285: The readout time of a slowly written file was its last write](bugs/watcher/k285-readout-time-of-slow-writes.md)
- [K297: A late sidecar joined only the latest image of its night](bugs/watcher/k297-late-sidecar-of-an-earlier-image.md)
- [K299: The new version of a lost file got no notice](bugs/watcher/k299-version-joins-a-damaged-image.md)
- [K304: A sidecar with a later timestamp joined the next exposure](bugs/watcher/k304-later-timestamped-sidecar.md)
- [K305: A restart forgot the exposure that waited in a link's previous target](bugs/watcher/k305-previous-link-target.md)
- [K306: An image with two timestamped sidecars stayed partial (superseded)](bugs/watcher/k306-two-timestamped-sidecars.md)
- [K307: An early sidecar turned off the spool](bugs/watcher/k307-early-sidecar-disables-spool.md)
- [K308: After one missing sidecar, each image takes the next exposure's (superseded)](bugs/watcher/k308-sidecar-of-a-sibling-directory.md)
- [K313: An undated exposure under another FITS suffix joined the previous image](bugs/watcher/k313-next-exposure-under-another-suffix.md)
- [K327: A watcher with a new journal took the next exposure of a crowded field for the previous one](bugs/watcher/k327-signature-of-a-crowded-field.md)
- [K328: Simultaneous files of two bands in one subdirectory become one image (superseded)](bugs/watcher/k328-two-bands-in-one-subdirectory.md)
- [K329: A dead detector was split from its image while the summit knew no reference (superseded)](bugs/watcher/k329-dead-detector-without-a-reference.md)
- [K330: An image without files is overdue after its compressed version is saved (superseded)](bugs/watcher/k330-overdue-image-without-files.md)
- [K342: A slowly written exposure that lacked a detector got no batch for ten minutes](bugs/watcher/k342-slow-write-with-a-dead-detector.md)
- [K343: A constant sidecar in a reused directory gets its notice before its exposure arrives (superseded)](bugs/watcher/k343-constant-sidecar-in-a-reused-directory.md)
- [K344: A time correction in a waiting exposure repeated a detector's alerts](bugs/watcher/k344-time-edit-of-a-waiting-exposure.md)
- [K345: A time correction beside a late detector published an exposure again](bugs/watcher/k345-time-edit-beside-a-late-detector.md)
- [K346: A sidecar that appeared when the shutter opened started the deadline](bugs/watcher/k346-early-sidecar-starts-the-deadline.md)
- [K355: Tile compression of an undated partial image repeated its alerts](bugs/watcher/k355-undated-tiles-beside-a-late-detector.md)
- [K360: A moved exposure took the next exposure's constant sidecar (superseded)](bugs/watcher/k360-moved-exposure-takes-a-sidecar.md)
- [K361: A link to a dead detector's file split its image, or repeated its alerts](bugs/watcher/k361-linked-dead-detector.md)
- [K363: A slowly written exposure was stored with the next exposure's sidecar](bugs/watcher/k363-slow-write-takes-the-next-sidecar.md)
- [K364: After a directory was renamed, all but one of its equal sidecars got late notices (superseded)](bugs/watcher/k364-renamed-directory-delays-equal-sidecars.md)
- [K365: A time correction beside a late detector repeats the alerts of a camera with a dead detector or an extra FITS file (superseded)](bugs/watcher/k365-time-correction-beside-a-dead-detector.md)
- [K366: An exposure that moves into a subdirectory takes the next exposure's constant sidecar (superseded)](bugs/watcher/k366-flat-move-takes-a-sidecar.md)
- [K367: A watcher without its journal publishes dated files again after a coarse quantization (superseded)](bugs/watcher/k367-coarse-quantization-without-a-journal.md)
- [K368: A stopped watcher's scan could write the journal after the next watcher had read it](bugs/watcher/k368-scan-outlives-the-journal-lock.md)
- [K370: A sidecar that followed a slow write by over 10 s missed its image (superseded)](bugs/watcher/k370-sidecar-after-a-slow-write.md)
- [K376: An undated dead detector is split from its image if the reference has another suffix (superseded)](bugs/watcher/k376-undated-dead-detector-with-another-suffix.md)
- [K380, K383, K384: preallocated files, silent watchers and touched files](bugs/watcher/k380-k383-k384-completion-and-silence.md)
- [K475: Two exposures with one key mix if the first lacks a detector (fixed beyond the deadline)](bugs/watcher/k475-equal-keys-and-a-missing-detector.md)
- [K555, K556, K559: A backlog published a stale frame or a preview, and withheld its original](bugs/watcher/k555-stale-frame-in-a-backlog.md)
- [K550, K557, K558: A restored and isolated summit classified files without the history](bugs/watcher/k557-k558-restored-summit.md)
- [K661: An image with a withheld or missing detector was listed as repaired (fixed)](bugs/watcher/k661-withheld-file-listed-as-repaired.md)
- [K740: A private instrument's sidecar joined another instrument's public image (fixed, except before a second instrument's first file)](bugs/watcher/k740-sidecar-of-another-instrument.md)
- [K741: Light curves and histories merged a released exposure with the first one of its key (fixed)](bugs/watcher/k741-released-exposure-merged.md)
- [K764: the watcher omitted the report of a saved image](bugs/watcher/k764-omitted-image-report.md)
- [K825, K826: keys from paths that a manifest or an ID cannot hold](bugs/watcher/k825-k826-path-keys.md)
- [K872: a link's third target dropped the unsaved files of the first](bugs/watcher/k872-third-link-target.md)
- [K876: another watcher of the host ended a dead watcher's alarm](bugs/watcher/k876-dead-watcher-is-forgotten.md)
- [K970, K971, K972: a changed `--instrument` or `--program` disclosed private files](bugs/watcher/k970-k971-changed-instrument.md)

## bugs/watchlists

- [K89: A later line replaced a watch list's header](bugs/watchlists/k89-comment-replaces-header.md)
- [K90: Tabs that align a watch list shifted its columns](bugs/watchlists/k90-aligned-tabs.md)
- [K91: A column `rad` was read as the right ascension](bugs/watchlists/k91-rad-column.md)
- [K92: A watch list in another frame was read as ICRS](bugs/watchlists/k92-frame-mention.md)
- [K102: A sky map with `COORDSYS='CEL'` was refused](bugs/watchlists/k102-coordsys-cel.md)
- [K179: Two tab-separated layouts still shifted columns](bugs/watchlists/k179-tabs-shifted-again.md)
- [K180: `R.A./rad` was read in degrees](bugs/watchlists/k180-positions-in-radians.md)
- [K181: Valid watch lists were refused](bugs/watchlists/k181-valid-lists-refused.md)
- [K236: A watch list's stated frame was ignored](bugs/watchlists/k236-watchlist-frame-in-metadata.md)
- [K269: A unit in a watch list column's name was ignored or misread](bugs/watchlists/k269-unit-in-column-name.md)
- [K310: Words in a watch list column's name gave a wrong unit](bugs/watchlists/k310-unit-words-in-column-names.md)

## bugs/withdrawals

- [K789: a selection failed among 1,000 images of one readout time](bugs/withdrawals/k789-equal-readout-times.md)
- [K795: a query mixed two states of the store](bugs/withdrawals/k795-query-mixed-two-states.md)
- [K796: a cut-off gateway presented withdrawn alerts as standing](bugs/withdrawals/k796-lookup-denied-a-withdrawal.md)
- [K797, K798, K800, K741, K950, K951: operations took an ID for an exposure](bugs/withdrawals/k797-operations-took-the-whole-id.md)
- [K799, K952, K804: a request met a state that had changed](bugs/withdrawals/k799-queued-requests.md)
- [K801: `history.complete` was true while an earlier image waited unsealed](bugs/withdrawals/k801-history-ignored-unsealed-images.md)
- [K802, K870: the arrivals feed never listed an image as complete](bugs/withdrawals/k802-arrivals-never-complete.md)
- [K803: a selection by instrument silently omitted the images of 0.6.0](bugs/withdrawals/k803-instrument-omitted-old-images.md)
- [K806: `report` counted withdrawn alerts and their replacements](bugs/withdrawals/k806-report-counted-withdrawn-alerts.md)
- [K874, K853: two readers bypassed a shared rule](bugs/withdrawals/k874-packets-of-withdrawn-images.md)
- [K890: withdrawals stayed refused after an upgrade](bugs/withdrawals/k890-withdrawal-refused-after-upgrade.md)
- [K893: `report` silently omitted outages after a ledger's disk was replaced](bugs/withdrawals/k893-report-omitted-outages.md)
- [K1040: a withdrawal took one detector of a released exposure](bugs/withdrawals/k1040-withdrawal-took-one-detector.md)
- [K1041: a request behind a queued supplementary image is not queued (open)](bugs/withdrawals/k1041-request-behind-a-queued-image.md)
- [K1042: a withdrawn image kept its health problem](bugs/withdrawals/k1042-withdrawn-image-kept-its-problem.md)
