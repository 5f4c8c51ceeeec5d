# The deterministic simulator

## Problem

Runs on real processes cover hundreds of faults. The defects that matter need three or four faults within a second, so we
needed about 100,000 schedules of the production state machines, in Python.

## Cost

| Scope | Events per schedule | Core-seconds per schedule |
| --- | --- | --- |
| Whole system | 4,700 | 0.21 to 0.24 |
| Commit only | 1,150 | 0.03 to 0.04 |

Files have sizes and block ranges but no bytes, messages are not encoded, and ticks are 0.25 or 0.5 s apart. The
commit-only scope replaces custody with a small stand-in. It found every defect in [voter-recovery.md](voter-recovery.md).

## Checking "two copies" while faults destroy copies

Checking only that one copy remains would miss an eviction that leaves one. The checker requires two, and counts a copy
that a fault destroyed until it is repaired. The injector damages one site at a time.

## Can the checks fail?

| Seeded bug | Random schedules that detected it |
| --- | --- |
| Custody signal before sync | 20 of 20 |
| Publish before commit | 50 of 50 |
| Eviction with one other copy | 0 of 500 at first, then 7 of 500 |
| Vote before recovery | 32 of 2,000 |
| Merge without bytes | 9 of 500 |
| Incarnation as a counter | 8 of 1,000 |
| Stamp without a token; own promise last; fixed first ballot | 0 of 1,000 each |

We expected short full-disk faults to exercise eviction. They evicted 24 files in 300 schedules. Some schedules now give
`summit` or `base` a small disk throughout, which evicted 4,318 files in 10,000. The last row shows the limit of random
search, and is why the eleven counterexamples are scripts.

The first script for "own promise last" passed with the bug too: `base` starts no competing ballot before it has a result,
so withholding its results withheld its prepare. The script now delays the promise. Each script is tested to fail with its
bug.

## Findings in custody

A summit that had lost its disks and knew only the manifest of an image's stragglers refused the camera's retry as a
conflict, and the image never got a batch. It now seals the image again.

The first run also had 18 failures in 300 schedules that were the simulator's own: its relay driver ignored a new field of
an instruction. The drivers are written twice, so they can diverge.

## Schedules and counterexamples

The manual states the contract. These are the details of the implementation at c8e09593.

| Kind | Faults |
| --- | --- |
| Messages | Loss, duplication, reordering by seconds, and withholding of chosen message types |
| Links | Cuts and partitions in one or both directions, which each node detects after its own delay |
| Processes | Pauses, wall clock steps, and crashes that drop unsynced writes, of a node or a site |
| Disks | Empty, rolled back, full, failing to sync, or small enough to force eviction; bit rot in files and batches; a lost vote log; a ledger's whole host returned to a snapshot, with `credentials/membership/` |
| Hosts | One host of a site with three ledgers dies permanently. It takes a ledger, and a relay unless that is the site's only one. After that ledger's replacement, a second host may die, whose relay returns empty. Ledgers are replaced under a new generation, one or several at once. In the commit scope, the replaced ones keep running, and a site grows to three ledgers. |
| Clients | Retries, resubmission without a token, a readout host that stalls, a client that dies, and in the commit scope a rival with either partner, also during a loss at the summit; an operator's true attestation |

Faults combine freely, except that only one site at a time has destroyed data that is not yet repaired. Ledgers may
also lose their disks within the fault budget of the commit, and a host may die at each site whose files two other sites
have. While hosts are dead, a new image must be saved and get its batch. Nothing replaces them. A rival's token never names a restored host that has not read both sites
again, because that is outside the fault model.

A schedule of `--host-rollback` has two or three phases of 3 s or 13 s, in each of which one processing site is down. Summit hosts return to
snapshots between them, and cameras declare IDs again with the same token, with none or with a new one.

A submission schedule, which the test suite runs, has cameras that reuse two image IDs, abandon files and outlive the
summit's disks. Every reply that says "saved" must list only the client's own exposure, with each file that it uploaded, on the disks of two sites.

### Extra faults

An *extra fault* needs minutes or a fixed order of steps. A quarter of the whole-system schedules, or all of them
with `--extra-fault`, run one after they have converged, and must then converge again. The promise audit runs the same ones on real nodes.

| Name | Steps | Requirement |
| --- | --- | --- |
| `host-losses` | A minute after an image is saved, one host of every site is destroyed, at gaps of 0 to 60 s. Where possible it is a host with one chosen file. A site's only ledger keeps its disk. The hosts later return empty. | Every file has an intact copy after the last loss, and a new image is on time. |
| `host-losses-in-outage` | The same, with the ocean cut before the image or before the first loss. | The same, at `base`. |
| `subsets` | The camera uploads one of two files, the summit's ledgers lose their disks, and the camera submits only the other file. In half of the schedules the summit is isolated meanwhile. | The image is saved with both files, and both get their alerts on time. |
| `renamed-files` | The same, but throughout the schedule only their headers pair files with the reference. In half of the schedules the late file was not declared at first. | The same, and each alert has the detector and the reference file that its header names. |
| `backlog` | The isolated summit is offered more images than it has space for, and is then reconnected. | Every image has its alerts within 60 s of the reconnection, and is saved. |
| `host-rollback` (only on request) | An image commits with one processing site. The summit's hosts return to a snapshot from before that, and reach only the other. | The image has one batch, and a new image is on time. |

The host losses use at least two relays a site and the default `relay_replacement_timeout_s`, and the backlog uses the
default `seal_timeout_s`, because the shorter values of other schedules would hide a failure.

### Checks

| Promise | When | Check |
| --- | --- | --- |
| P1 | Each custody signal, "saved" report and deletion | A signal names only synced blocks. Each file of a saved or evicted image is at two sites. A move leaves its site a copy. |
| P1 | Twice a second after the faults | No ledger keeps a receipt for 4 s while its site lacks a file. |
| P3 | Each stored batch and ledger commit | All nodes store the same batch, with every detector's result and its bytes at most ledgers of two sites. A sequence number names one manifest. |
| P3 | Each stored batch | It uses no reference whose replacement was confirmed before the readout. |
| P2 | After the faults | Every site has an intact copy of every file, and a receipt for every manifest. |
| P4 | After the faults | Within 60 s, every ledger and gateway of `base` and `main` has the alerts of each declared detector. |
| Progress | After the faults | Every ledger and gateway has every batch, every voter has recovered, and no register remains. |

A copy that a fault destroyed counts until it is repaired. A detector may lack alerts only if a fault destroyed the only
copy of its file and a batch names that failure. Its alerts may be deferred to a supplementary image if a fault destroyed a copy of its reference file.

P4 is also checked in a quarter of the schedules, during a lasting outage. The ocean, most ledgers of `base`, or all of `base` beside a bypass stay down, in half of the cases with a power cut of the summit and the other processing site. A new image must be on time at the other processing site, and so must each older one. Only the table of waits excuses an image or a supplementary image, unless no reachable site has one of its files or its committed batch. The faults must explain the wait: a ledger counts as synchronized with a site after 6 s in which no fault separates them. If the outage began without an attestation, one follows, and the images that it releases must be on time. If the new image was excused, a second outage follows the convergence, unless an extra fault does. Without a file of the newest reference, a new image must still get a batch on time.

`--bug` patches a defect into the simulating process; production code has no switch for it. Random schedules detect
`signal-before-sync`, `publish-before-commit`, `evict-with-one-copy`, `store-receipts` and `merge-without-bytes`, and with `--host-rollback`
also `no-vote-log` and the first row below. Each simplification of
the commit protocol below has a script in `testbed/simulation/counterexamples.py` or
`replica_counterexamples.py`, which the tests run with and without the defect. Random schedules rarely or never reach several of them.

| Bug | Simplification | Outcome |
| --- | --- | --- |
| `no-freshness`, `missing-token-is-fresh`, `freshness-only-for-main` | A restored summit ledger votes on any image, on one without a token, or in any ballot of `base`. | Two batches |
| `one-named-sibling-suffices` | A token that names a sibling makes an image fresh. | Two batches |
| `new-token-on-retry` | A retry takes a new token. | Two batches |
| `token-of-any-parent` | A supplementary image takes the token of any manifest of its parent (system scope only). | Two batches |
| `token-names-only-issuer`, `guard-reads-current-log` | A token names no sibling, or a ledger's own promise ends an image's freshness. | A new image waits |
| `register-per-partner` | The summit keeps a register for each partner. | A counted vote is lost |
| `delete-without-batch` | Another ledger's batch permits the deletion of a register. | A counted vote is lost |
| `heartbeats-choose-partner` | Heartbeats choose the partner, instead of answered probes, and report no one-way cut. | No commit |
| `overlapping-losses` | Both sites of a quorum may have a loss at once. | A counted vote is lost |
| `loss-ends-before-batches` | A loss ends when the ledger votes. | A counted vote is lost |
| `merge-without-bytes` | A catch-up skips the batch bytes. | A counted vote is lost |
| `merge-one-partner` | A catch-up merges only the registers of that partner, and the vote log, which masks that, is off. | Two batches |
| `answer-only-after-catch-up` | Only ledgers that have caught up answer. | Deadlock |
| `fixed-first-ballot` | The first ballot is a constant. | A counted vote is lost |
| `unconfirmed-prepare`, `unconfirmed-accept`, `unconfirmed-catch-up` | The first reply counts. | A counted vote is lost |
| `any-incarnation-confirms`, `incarnation-counter` | A new process may confirm the reply of an old one. | A counted vote is lost |
| `majority-of-all-ledgers` | A majority of all ledgers is a quorum. | A counted vote is lost |
| `join-without-siblings` | A replacement skips a sibling. | A counted vote is lost |
| `join-without-decisions` | A replacement joins before it has the decisions. | A counted vote is lost |
| `join-both-sites-at-once` | A replacement joins both sites with one catch-up. | A counted vote is lost |
| `wait-for-joining-sibling` | Two replaced siblings keep waiting for each other. | Deadlock |
| `ignore-generations` | The reply of a replaced host counts. | A counted vote is lost |
| `no-vote-log` | The token alone makes an image fresh. | Two batches |
| `rebuild-only-new-log` | A restored vote log gets no entries for the IDs that it has forgotten. | Two batches |
| `trust-absent-log` | A new vote log is complete. | Two batches |
| `rebuild-without-entries` | A vote log becomes complete without entries for the earlier IDs. | Two batches |
| `synchronize-without-decisions` | A ledger is synchronized before it has the decisions. | Two batches |
| `continue-sequence` | A restarted summit continues its counter (system scope only). | One number for two images |
| `local-sequence` | The sequence number is outside the committed value. | Sites serve different numbers |

### CPU time

Events take no time unless a script sets a process's `cpu_costs`. The process then has one core, pays for each event and for each byte of a message, and
queues the events that arrive meanwhile. `tests/simulation/test_overload.py` uses this to offer five times the capacity.

## Campaigns of release 0.5

| Commit | Schedules | Result |
| --- | --- | --- |
| a03c7ba | 10,000 whole-system, a quarter with an extra fault | 13 missed P4: see [reference-resolution.md](reference-resolution.md) |
| b134e79 | 100,000 commit | No violation |
| b134e79 | 10,000 whole-system | 4 missed P4, from two faults of the product and one of the simulated camera |
| b31a3bd | 10,000 whole-system, and 10,000 commit | No violation |
| 98c6a0d | 10,000 whole-system, and 100,000 commit | No violation |
