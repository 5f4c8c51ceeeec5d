# The promise audit of release 0.7

## Problem

This release changes how files are identified and how images commit, and adds instruments, programs, withdrawals, light curves and an arrivals feed. An independent tester, who wrote
none of it, listed the promises, reviewed the changed tests, and ran the audit on the frozen code. A limit in `docs/` excuses nothing.

## The promises, and what checks them

"Audit" is `benchmarks/promise_audit.py`, with the names of its checks in `docs/guarantees.md`. "History" is the tester's separate driver, which records every request and reply under random faults,
and whose checker imports nothing from the product. It has no overload. "Unchecked" means that no recorded run under faults judges the promise, whatever its own tests show.

| Promise | Recorded check | Unchecked |
| --- | --- | --- |
| P1: saved means every declared file, durable at two sites | Audit P1 and History compare each reply with the disks. | Power loss on real nodes: a killed node keeps its page cache. |
| Held and saved are about the caller's bytes | Audit P1 and Ingest, with two cameras on one ID; History | Cameras that use plain HTTP |
| A saved image survives any one site | Audit disk losses, and P2 at the end | A loss timed at the saved reply. History has that fault, and neither run had one. |
| A minute later it survives one host at every site | The two host-loss phases | The loss of three sites |
| P2: all sites end byte-identical | Audit P2 and Recovery, also with a bucket; History | A backlog of 96 hours, real frame sizes, and a rebuild from the bucket alone |
| P3: one batch, stable IDs, one version | Audit P3, with a pipeline whose output differs by site; `host-rollback`; History | Snapshots with memory, and a false attestation |
| Each science file gets its alerts once, or a reason | Audit Alerts, `subsets` and `renamed-files`; History | Unreadable files |
| No replaced or retired reference is used | Audit References; History also retires them. | References of several instruments |
| P4: 99% within 60 s while a path is up, else flagged late | Audit P4; History | 50,000 subscribers, and the 20 s of fast cameras. A ledger with a full or failing disk does not count toward a majority, and the audit attests when `status` asks. |
| Identity is stated, and what does not fit is withheld by name | None | **The watcher's default key,** because both drivers pass `--image-id-pattern`. Also `--exposure-card`, sidecars, versions, withheld files and `--archive-only`. |
| Overload costs time and nothing else | `burst`, `burst-with-faults` and `backlog` check every answer and the recovery. | **That throughput stays at capacity.** No check measures it, and K64 violates it. |
| One instrument's burst makes no other late; `deadline_s` and `weight` | None in the audit, which has one instrument. The scenarios `burst` and `target` were not part of it. | All |
| The summit always takes pixels | Audit Ingest, and `backlog` | The time that an ingest takes |
| Complete, or it says so | History: searches, listings, `status`, `fetch`, `verify` and `report` | Light curves, coverage and `history.complete` |
| No one-shot message carries a promise | Only indirectly, through cuts and restarts | |
| One client cannot delay another's alerts | Audit: one slow subscriber, and one with costly filters | Costly searches, watch lists, and operator or camera requests |
| Right, or it says so | Audit: false reasons and late flags. History: the injected sources. | Header times, sky positions, `flags`, calibrated fluxes, reference distances and limits. The audit compares the pipeline only with itself. |
| Only a withdrawal replaces alerts, once | Audit Withdrawals, with `--supersede` | Public images, and their removal from searches and light curves |
| Programs decide who sees an image | Audit Programs: streams and five routes | Embargoes, readers' certificates, packets, changed terms and private references |
| The arrivals feed skips nothing | Audit Arrivals, with killed consumers | That the site holds a file when it is listed; `locations`, selections and `--fetch` |
| A cursor resumes without a gap or a duplicate | Audit P3; History, also across gateways and with a cursor file | `--skip-empty`, `--exec`, packets, Kafka, watch lists and regions |
| External pipelines, link caps, edge sites, upgrades, host procedures and credentials | None | All |

The phases submit no private images, so withdrawals and programs are checked under faults, but not under overload.

## Limits that are violations

The tester read the limits that `docs/guarantees.md` had at 6821c046, and their arguments.

| Limit | Verdict |
| --- | --- |
| K26 | **A violation that can be fixed.** The stored file distinguishes the two histories. An index of the old files' pixels, with undated files withheld by name until it is complete, would remove it. |
| K541 | **Partly.** The argument holds for an event that fits in the socket buffers. `late` precedes the alerts, so it is also false if the gateway's own write of a large event ends after the deadline, which the gateway could know. |
| K645 | A real limit: a cloud over no star gives exactly the pixels of a fainter source. |
| K480 | A real limit for one star. But [its entry](../bugs/subtraction/k480-k490-gain-steps-and-small-patches.md) has 15 unexamined misses in which a second star shows the step at over 6 sigma. |
| K64, K490 | Open violations, as the README says: throughput falls under overload, and an artifact repeats without a flag. |

## Review of the changed tests

The review covered 5ec45a87, c8e09593 and every test file that changed from there to 33637ab8. No file was deleted, and no limit, tolerance or checker was loosened. The audit gained three checks.

- **One test no longer tests the matcher.** With the grid's scale changed from 0.499 to 0.6, all eight cases of `test_largest_radius_of_each_order_reaches_across_cell_corners` passed. The new test of the rims
  failed in 48 of 64, so the matcher is still covered. We first proposed to delete the old test, but it still checks the radii on which searches rely.
- **`search/test_brute_force.py` now raises the priority of the query process.** Its assertions are unchanged, but it no longer runs that process as the product does on a busy host.
- **The test of K689 became an expected failure** when f20d5c10 reverted its fix.
- **Two expectations are reversed with the contract.** Equal pixels of a second instrument, and a quantized twin after a lost journal, were published and are now withheld by name.
- **Four of the adapted fault scripts were weaker.** Two with sidecars omitted the default key, and one no longer waited with its new declaration. Those three have since got the missing variants.
  The fourth needs `polaris attest`, which the commit's rules now require.

## Runs before the freeze

Each ran once, with one ledger a site and TCP proxies, on three cores of a busy machine.

| Run | Commit | Result |
| --- | --- | --- |
| Audit, seed 7700, 24 images, 10 faults, `--cadence-s 2 --loss-after-death --object-store` | 6821c046 | **Fails** P4: one wrong late flag (K760) |
| History, seed 70711, 76 images, 28 faults | 6821c046 | **Fails**: one saved notice for a partial image (K761), and the driver's mismatches below |
| History, seed 70712, 82 images, 41 faults | 4be036d5 | **Fails** only by two refused subsets |

**K760.** A gateway that had rebuilt its catalog flagged a batch as late 7.7 s after its readout, with a deadline of 20 s. Only that catalog had the batch's age. A script reproduced it twice, and passed twice without the deletion. 48e355e8 recovers the age from peers.

**K761.** The watcher printed "image watched-50 is saved at two sites" while one of four declared files was missing. The notice listed only the other three, which three sites held, so only the sentence was wrong. 66156def corrects it.

The driver dates from 0.6.0. We made its waits name a submission and gave its watcher `--image-id-pattern`, and left its checker unchanged. Its other findings are changes of the contract:

- Its `abandon` named neither a submission nor the camera's journal, so five images stayed partial in the first run. The second run passed the journal.
- A subset of an image that was declared without fingerprints is refused unless it states the submission. That occurred twice in each run.
- `report` omitted a late calibration frame, because its share now covers only science images.

## Results at 2b940182

**All seven seeds with random faults fail, and all eight phases pass.** No run had a false saved or held reply, a lost file, a second version of a batch, wrong or repeated alerts, a wrong reference, a skipped arrival,
a disclosure or a crash. f20d5c10 later changed the gateway's order of lagging streams, and no audit ran on it.

Each run started once, with three ledgers a site, ext4 images on a RAM disk, and network namespaces (TCP proxies with `--object-store`). Three ran at a time, on eight cores each of a 32-core virtual machine. Fault scripts and
tests saturated the other eight, and the tester's short diagnoses shared the machine, so **it was not idle**. `docs/guarantees.md` has the options. The new seeds were chosen before any of them ran, and had 200 images instead of the default 500 for lack of time.
Idle is the lowest minute of the run's cores in `/proc/stat`, and steal the highest, both including the final comparison.

| Seed | Cores | Images over 60 s | Wait (s) | Other failures | Idle, steal (%) |
| --- | --- | --- | --- | --- | --- |
| 904 | 8-15 | 38 of 200 | 98 | None | 3, 22 |
| 921 | 16-23 | 102 of 200 | 119 | Not drained. `main` lacks every batch, which fails P2, Ingest and Withdrawals. | 6, 14 |
| 10751 | 0-7 | 141 of 501 | 156 | Not drained. 494 images are incomplete at `base`. Five wrong late flags. | 1, 3 |
| 10752 | 8-15 | 119 of 500 | 120 | Not drained. K762, K763, and four wrong late flags. | 1, 39 |
| 70701 | 0-7 | 30 of 200 | 90 | Not drained. K764. | 3, 17 |
| 70702 | 8-15 | 95 of 200 | 132 | Not drained. One image is incomplete at `base`. K764. | 2, 6 |
| 70703, with a bucket | 0-7 | 88 of 200 | 121 | Not drained. 26 images are incomplete at `base`. | 1, 17 |
| 70704: both host-loss phases | 16-23 | 0 of 16 | 2 | None | 65, 2 |
| 70705: the six other phases | 16-23 | 0 of 116 | 59 | None | 6, 37 |

### Three bugs

- **K762: a false "not found".** `withdraw` twice, and `reprocess --supersede` once, exited with status 1 and "site main knows no image", for images that a subscriber had received. The ledger that answered had lost its catalog and later its disk.
  By the code, `_send_request` in `client/reprocessing.py` treats that reply as final, and `_fetch_status` retries it. We did not reproduce it separately.
- **K763: a valid frame is refused.** `D027` of `image-0441` failed with "the best match removes only 32% of its sources: it shows another field". The camera's two files give that without any fault or cluster,
  and release 0.6.0 subtracts them. It is the only such detector of about 26,000.
- **K764: the watcher omits a report.** In two seeds, every summit ledger lost its catalog within 3 s of a readout. The image was saved, published and archived, and the watcher logged its files as saved,
  but the audit never saw its JSON line, and so waited until the timeout. By the code, `_report_image` in `client/watch/delivery.py` suppresses a failed status request and does not repeat it. We did not reproduce it separately.

### Likely causes of the other failures

- **P4** matches [K64](../bugs/commit/k64-waits-on-eight-cores.md): every failed run had a minute with at most 6% of idle time. Stolen time does not explain it, because seed 10751 had almost none.
  Seeds 904 and 921 had passed on eight cores at 3bfa352d and 147c2a96, before the audit gained its feeds and private images. **We did not separate that added load from a slower product,** and ran nothing on more cores.
- **Recovery and P2.** The audit starts a disk loss only when the previous one has refilled, so slow refills push faults toward the timeout. `base` lost a host 8, 24 and 18 s before the comparison in seeds 10751, 70702 and 70703,
  and waits 30 s before it restores that host's files. No run shows that it then did.
- **Seed 921.** The audit had begun to replace a host of `main` and counted it as alive, but its ledger never started. The three checks read only the batches that every living ledger has. The run stays a failure.
- **Late flags.** Seven server-sent events were unflagged at 21 to 23 s, with a deadline of 20 s, as K541 describes. Two were flagged at 16.8 s, after all nodes of `base` had lost their catalogs. That resembles K760, despite its fix, and we did not trace it.

## After the audit

K762 and K764 were fixed in part, and K763 has an expected failure. Their entries have the rest.

Running three audits and the fault cases at once was a mistake: the release calls for an idle machine, and the load average passed 150. Those results stand, as results under overload.
Seed 904 then ran once more, with the same options at b04b14bc, on 24 cores that nothing else used. Every check passed, and the longest wait was 17.3 s.
