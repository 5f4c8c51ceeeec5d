# Design review

The packages were written in parallel, and each had been tested mostly by itself. A model that had written none of them
read the Python source, following one chunk and one batch, and ran `vulture` and a duplicate-line search.

- **A chunk:** `client/camera/upload.py`, `node/relay_api.py`, `storage/file_store.py`, `custody/relay/` (`core`, `sender`,
  `transfer_queue`), `transport/` (`scheduler`, `channel`, `stream`, `chunk_receiver`), and the next relay's store and core.
- **A batch:** `pipeline/pool.py`, `custody/relay/task_scheduler.py`, `publication/` (`publisher`, `assembly`, `proposer`,
  `acceptor`, `replication`), `gateway/` (`replica`, `feed`, `subscription`), `client/subscription/event_stream.py`.

On both paths a sync precedes every custody signal and vote. All three bugs were where two packages meet.

## Bugs

| Bug | Why no test saw it | Fix |
| --- | --- | --- |
| A paused summit ledger, dead summit relays or a full summit sealed an image as partial after `seal_timeout_s`, although the camera was retrying. The other detectors never got alerts. | The simulator compares a batch with its manifest, and accepts a partial manifest. | The timeout restarts while the summit cannot take files. Four cases in `tests/simulation/test_sealing.py` failed before. |
| A gateway that was refilling an empty disk reported `pending_count=0`, on which a subscriber with `follow=False` ends. | Tests refill a few batches, which is over before a stream opens. | The count includes batches that the gateway knows of and lacks. |
| `until` was inclusive in the catalog and exclusive in the batch store, so `/v1/images` showed a published image at exactly `until` as pending. | Each store's test asserted its own convention. | Exclusive in both. |

## Structure

| Finding | Change |
| --- | --- |
| Three tables between exception types and HTTP statuses, two error middlewares, two listeners | `model/http_errors.py` and `runtime/http.py` |
| RPC, background tasks, shared memory and host limits were in whichever package first needed them | The `runtime` layer. Default worker counts now follow the CPU affinity. |
| `custody`, `storage` and `pipeline` had over 20 modules each | `custody/{relay,ledger,ingest}`, `storage/{files,process}`, `pipeline/{fits,subtraction}` |
| The sky and the load generator were modules with a common prefix, and one was also a command | `testbed/sky/` and `testbed/subscriber_load/` |
| Atomic file replacement, bounded caches, percentiles, stage names and the tests' `wait_until` each had two to six forms | One of each, or `cachetools`. The recovery tests keep a `wait_until` that retries failed requests. |
| Vague or metaphorical names, such as `settle_cluster`, `_list_witnesses` and two functions named `run_until_signal` | Renamed |

Three protocols to child processes remain, because their needs differ: concurrent calls in both directions for gateway
workers, one killable job at a time for pipeline workers, and shared memory for the store. The duplicate-line search now
finds only parameter and import lists.

## Test changes made after failures

Scenario runs below used 60 MB frames and `netns` links on a shared machine at a load average of 30 to 55.

| Change | Verdict |
| --- | --- |
| `mid-image-cut` excludes tail duplicates | Right in principle: they are sent before custody. But it left them unbounded, and duplicates lost after one cut could offset resends after another. Each cut is now summed alone, and all duplicates are limited to 18 MB (1.0 to 3.8 MB in four runs). Within one cut, the count is still a difference of two counters. |
| `mid-image-cut` keeps `base-archive` down | **Reverted.** It removed the topology in which the scenario had found a real bug. With the link up, three runs of three resent nothing. |
| `ocean-cut-stages` raises the failover threshold to 15 s | **Reverted.** A threshold longer than the 8 s cut never expires, so the default was untested. At the default, two runs of two triggered all eight cuts and passed, with seven batches from base. The scenario now also requires three batches from base, not one. On a much slower machine a cut may again go untriggered, which the report names. |
| 95% accuracy for frames with under 1,000 changes | Partly right. Of 200 `tiny` frames, 53 had one miss, 9 had two and 3 had three, with 99.3% found overall, so 99% of each frame is the wrong test. But the change also allowed 49 misses or false alerts in 999. Now 95% applies only up to two misses, and purity is 99% again (2 of those 200 frames had a false alert). |
| The test of a corrupt only copy waits until the summit is isolated | Accepted. Before that, intact bytes can already be in a socket buffer, so the copy is not the only one. No assertion changed. The wait was true for an empty list of links, and no longer is. The test then caught uploads being forwarded from memory. |
| The simulator's checker counts a voter with only a decision as a destroyed copy (37fb4d1) | Too wide: a voter that merely restarted never had that copy. It now counts only after a disk loss. 4,000 commit schedules pass. |
| The failover test expects `slow_route` one ocean delay earlier (b2b6c65) | Accepted: the rule changed on purpose, and the 0.2 s window stayed. It was the only test of the `timeout` reason, which has its own now. |
| The audit allows no `missing` detector (18288d6) | Accepted. It is stricter, except that a summit disk loss before the image is saved now excuses a `failed` detector however soon the image is saved. |
| The audit compares `x`, `y` and `psfFluxErr`, not `snr` | Accepted: its pipeline raises fluxes by up to 1% at each site, so equality was wrong. The audit therefore does not check fluxes. |

## Not fixed

The first two have been fixed since: see [watchdog.md](watchdog.md) and [commit-time.md](commit-time.md).

- An exception in an event loop callback or a background task is logged and does not stop the node. If the mesh's tick task
  failed, the watchdog would not notice.
- `polaris report` takes latency from the publication time, which is when the batch was proposed. A commit that waits long
  for a quorum counts as on time there. Subscribers' `late` flags do not depend on it.
- `client`, `gateway`, `model`, `node` and `transport` are still flat, with about 20 to 30 modules each.

## Second review: the changes after 724a9bb

A model that had written none of them read the changes to the source up to 2d9c76a, and every change to an existing test.

| Bug | Why no test saw it | Fix |
| --- | --- | --- |
| Images that came faster than one link reservation lasts kept a slow link reserved without a break, so no file or reference reached main while the camera ran. Without batches, that was 100% of the time at a cadence of 1 to 3 s. | Each test had one image, and the invariant bounded one reservation. | The link is free for as long as it was reserved. Nothing changes at a cadence of 6 s or more. |
| False alerts on undersampled stars and at the border of a rotated reference | The synthetic stars were well sampled. | See [registration.md](registration.md). |

**Upgrade.** `tests/node/test_site_faults.py` and `tests/gateway/test_cluster_cutouts.py` ran on clusters in which 7 of the
14 nodes had 724a9bb on their `PYTHONPATH` and the others 0d2f7e0, and again with the two groups exchanged. All 18 passed.
These runs are too short to retire a stream, which was checked by reading only: `StreamEnd` goes only to a peer that
announces it. Batched small files are reported after the sync of both content and name, like any other file.

No test was deleted, and no fault test had its limits, timing, workload or seed changed.

| Changed test | Verdict |
| --- | --- |
| A file that stays truncated is expected under `ID+truncated` | Accepted: the behavior changed on purpose, the times stayed, and it also checks the completed file. |
| A 1 Gb/s link has 32 streams only after an overflow | Accepted: narrower, but a new test covers the time before. |
| Bulk reads per stream: at least 2, where it was more than 2 | Accepted: the read-ahead went from 4 to 2, and the bug it guards against was 1. |
| Three pacing tests supply delivered bytes and pending chunks; one samples every 2 round trips, not 3 | Accepted: pacing has new inputs, and no assertion changed. |
| The gateway harness gives its mock ledger a view with every link | Accepted: a live peer now needs a route, and the harness has no relays. |

Not fixed at 2d9c76a. The first three come from reading the code:

- A subscriber polls a gateway that is not current for about 30 s before it tries another of that site. If no other site is
  current, two such gateways ahead of a current one take it past the deadline.
- Link reservation assumes that an image is spread evenly over base's relays. An image with fewer files than relays can
  reserve a link that it would have crossed in time, and then waits for up to `failover_threshold_s`.
- A late image repeats its `ProcessRequest` 1 ms later for each missing result of the images before it, including images
  that cannot be processed. Behind 1,000 of those, a lost request costs 3 minutes. Fresh images are not affected.
- Of 300 random rotated frames, 7 still have a false alert.

## Third review: the tests of release 0.5

A model that had written none of them read every change to an existing test and to the testbed's checkers from 7988c86 to 047243f. From
b6d7635 to 7988c86 it read only the hunks that remove or replace a line.

| Change | Verdict |
| --- | --- |
| The test of sealing after a restart skips repeated uploads (743779f) | **Weaker, restored.** The client now declares the image again after its upload, so the summit no longer had to seal from its own disks. The call now ends at the restart. |
| The deployment tests repeat exposures 0 to 21 (76ed1c9, c17ed44, 7edf87e) | **A changed workload, reverted.** Every image has its own exposure again. The tests require exactly the four warnings that both 0.4.0 and this release give for the first 400. |
| The watch list export accepts several packets (a885643) | **Reverted** to exactly one, which 323f791 made possible. |
| Batch transfers are counted only for equal results, with `main` 0.4 s late (ac32092) | **Narrower.** The earlier case is tested again. It now crosses the ocean once in each direction, which is the cost of the preview. |
| One stopped data stream, where all were stopped (ded62f7) | **Narrower.** A test stops all of them again, and requires the first message instead of a repeat. |
| A supplementary image after a 90 s absence of the last copy (ec44890, a577a29) | Accepted. The unlimited wait contradicted P4. The replacement requires the deadline, each alert once and no remaining loss, and excuses only the dead relay's files. |
| Two tests exempt references from the checker (603eb5d) | Accepted. That check was added at the same time, and both assert the exact reference. |
| A cluster for each module of command tests (323f791) | Accepted. No assertion changed. No test relied on another module's images. |
| Two TLS tests skip if Python cannot select X25519 (88356dd) | Accepted. The probe runs no product code, and another test covers that case. |
| The simulator's liveness check, loss budget and erased reference list | Accepted. They excuse fewer images and permit more faults. |
| The audit's watcher cannot abandon files, and renamed files may be listed by their count | Accepted. The first is stricter. The second applies only to a new workload. |
| A failed ledger of `base` is one of three in the 5 s failover test | Accepted as a consequence of the partner rule, but it is a narrower promise: with one ledger at `base`, images in flight wait. |
| The synthetic noise comes from 65,536 quantiles (5631407) | Accepted. Single pixels end at 4.3 sigma, which matters little after the filter's sum over a star's area. |

Two races in tests were removed: Hypothesis's limit of 200 ms an example, and a fixed 0.2 s for a pool's first thread to start. These tests
still depend on a product timer in real time, and can fail if the host stalls for about that long:

| Test | Timer |
| --- | --- |
| `test_timeout_names_the_last_obstacle`, `test_timeout_without_an_obstacle_names_only_the_milestone` | The first reply must come within `timeout_s=1.5`. |
| `test_overlapping_images_share_upload_slots_and_one_health_check` | The counts are exact only until the silent relay is given up, after 0.6 s. |
| `test_upload_that_outlasts_the_seal_timeout_is_sealed` | The first two files must be stored within `seal_timeout_s=3`. |

## The review of release 0.5's source

Three models that had written none of it read the source since b6d7635, mostly as present files, and a fourth read what they had skipped. They did not read the removed side of
every diff, or `gateway/openapi.py`. Each fix has a test that fails without it.

- Behind a proxy that capitalizes headers, a bucket's object seemed to have no digest, and another file of its name overwrote it.
- A web page with the status 200 from a bucket's endpoint stopped the site's ledgers.
- The chunk throttle suspended the timeout of the batch's own stream.
- An image stayed "saved" while an added file was missing, and listings, the merged listing and the timeline each had their own rule for "saved".
- A declaration with an absurd `total_bytes` stopped the summit ledger.
- A watcher ignored an unsaved image that an emptied summit no longer knew.
- A frame without sources and of another size than its reference failed with a division by zero.
- A watch list lost the rows after an unclosed quote, read a magnitude column `m` as minutes, and took the first of two `ra` columns. Regions dropped an invalid cell.
- A subscriber ignored a restarted standby if its gateway's last heartbeat had reported it as down.
- One kernel was compiled during a job, and not in the warm-up.
- A stopping relay passed a query to its closed upload log. A loaded test run found this one.

Not fixed: the rule for "saved" is still written for one object and again for a listing's sets. `Database.commit` exits the node if it cannot reopen a database after a full disk.
A renamed copy of a watched file gets no notice. An unquoted watch list row that starts with `#` is a comment, with a warning if it looks like a target.
