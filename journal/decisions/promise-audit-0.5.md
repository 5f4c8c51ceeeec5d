# The promise audit of release 0.5

## Problem

This release replaces the commit protocol, adds second copies and changes the data path. The audit therefore had to be repeated on the
final code, by a tester who wrote none of it. It judges by the promises below, and a limit in `docs/` excuses nothing.

## The promises, and what checks them

| Promise | Check in `benchmarks/promise_audit.py` | What the audit does not check |
| --- | --- | --- |
| P1: saved means every declared file, durable at two sites | P1 compares each reply with the disks. | Power loss: a killed node keeps its page cache, so a missing fsync passes. |
| A saved image survives any one site | Disk losses, and P2 at the end | A loss timed at the saved reply. A copy that a fault destroyed still counts for a saved reply. |
| A minute later it survives one host at every site | The two host-loss phases | The loss of three sites, which `docs/guarantees.md` also promises |
| P2: all sites end byte-identical | P2, Recovery and `verify` | A backlog of 4,000 images, and real frame sizes |
| P3: one batch, stable IDs, one version | P3, with a pipeline whose output differs by site | `--resubmit`, a lost journal, and a rival that reaches an emptied summit. Replacement under a new generation: the audit starts an empty host under the old one. |
| Each science file gets its alerts once, or a reason | Alerts, against a separate pipeline run | Unreadable files, two files of one detector, and fields without a reference |
| P4: 99% within 60 s while a path is up, else flagged late | P4 | The stand-in frame on a 10 Mb/s backup at the real cadence. A ledger with a full or failing disk does not count toward a majority, which excuses some waits. With 200 images, two may be late. |
| The summit always takes pixels | Ingest, and the `backlog` phase | The time that an ingest takes |
| No one-shot message carries a promise | Only indirectly, through cuts and restarts | |
| One client cannot delay another's alerts | One slow subscriber, and one with costly filters | Costly operator or camera requests, and 5,000 subscribers |
| Right, or it says so | False reasons, late flags and references | Header times and positions, and the text of `status` |
| Access control, upgrades, Kafka, cutouts and search (`docs/` only) | None | All of them. They have tests of their own. |

## Review of the audit's changes since 0.4.0

No limit or workload was loosened between b6d7635 and 85de484. The counts, timeouts, share of 99% and drawn faults are unchanged, and so is
`scenario/checker.py`.

- Four things are stricter. The watcher's own abandonments no longer excuse a saved reply, the 60 s limit no longer comes from the product's settings,
  the path computation no longer uses the product's routing, and database corruption no longer hits preallocated zeros.
- One excuse is new: a batch may name a watcher's late files by count if their names are unpredictable. It applies only to the new phases.
- An image is now reprocessed at most once, which can only add failures.
- The corrupted vote file is now `registers.dat`, and the audit stops if it does not exist.

## Cases outside the audit

A separate driver ran a `tiny` cluster of 85de484 with three ledgers and three relays a site, proxy links and `deadline_s` = 20. It recorded each command's
reply and both gateways' streams, hashed the disks at each saved reply, and compared each image's alerts with those of the same files in an undisturbed image.

| Case | Result |
| --- | --- |
| A truncated, an empty and a non-FITS file, and a sidecar | All are archived, three detectors have a reason, and the other three have alerts. |
| Two files of one detector; a lone file | Each file has its alerts once. |
| No reference, then a reference and three concurrent `reprocess` commands in an ocean outage | One supplementary batch with every alert |
| The summit is destroyed at the saved reply, in an ocean outage | One batch, and all four sites end with the files. The next image is on time. |
| Abandoned and missing files arrive after the summit has lost all disks | Each detector has its alerts once, and the image is not saved while a file is missing. |
| A rival reaches an emptied summit, connected or isolated | It gets a conflict, or only "held" while isolated. `fetch` returns the winner at every site. |
| A whole image is resubmitted without its journal to an emptied, isolated summit | No second batch |
| A dead host at each site, and then a restart of every other node | Batches after 2.9 s and 7.3 s |
| One file of an unsealed image reaches an emptied summit, with the camera's journal | Not saved until the camera has sent the others |
| The same, from another host with `--resubmit` | **Fails**, as described below |

In the last case the camera declared six files and uploaded two. The summit was cut off and lost all its disks, and another host sent one declared file
with `--resubmit --wait saved`. When the link returned, the reply was "held, saved (1 file)", the image was not partial, and its batch had one detector and no problem.
The camera then sent all six files with its journal, and got exit status 1: "already exists with other files". Five detectors had neither an archive copy nor alerts under that ID.

Only the camera's journal still had the declaration, so the summit could not know better at the first reply. The refusal is avoidable: `check_repetition` rejects any new file name,
also when the camera repeats an older declaration whose fingerprints include the stored file.

One wrong guess: the driver first reported the winner's files as missing after a rival. It had indexed copies by file name, and so read the rival's. A second run by content found both at every site.

b96eddf fixes the refusal. On b31a3bd the same driver's six files were saved, and the five detectors had their alerts once, in a supplementary image. The first reply is still "saved" for one file.

## Results

**With three ledgers a site, all seven seeds with random faults fail on 8 cores.** The five phases and all runs with one ledger pass. No run had a false saved or
held reply, a second version of a batch, wrong, missing or repeated alerts, a wrong late flag, a wrong reference or a crash.

Each run started once, on afd3b95, alone on a virtual machine with 8 cores. It had network namespaces with an MTU of 1500 (TCP proxies with `--object-store`), `tiny` frames
with occasional stand-in frames, and ext4 images on a RAM disk. The options were `--drain-timeout-s 150 --image-count 200 --fault-count 88`, except that phases had
`--image-count 0` and the 500-image run had the defaults. The wait is the longest with a path up. Idle CPU time is from `/proc/stat`, as the mean until the final comparison and the lowest minute.

| Seed | Ledgers | Option | Result | Wait (s) | Idle (%) |
| --- | --- | --- | --- | --- | --- |
| 904 | 3 | | **Fails** P4 (33 late) | 85 | 24, 8 |
| 921 | 3 | `--host-replacement-s 30` | **Fails** P4 (71 late) and Recovery | 95 | 21, 2 |
| 922 | 3 | The same | **Fails** P4 (90 late), P2 (43 images) and Recovery | 99 | 12, 1 |
| 923 | 3 | The same | **Fails** P2 (160 violations) and Recovery | 65 | 12, 0 |
| 7411 | 3 | `--loss-after-death` | **Fails** P4 (63 late), P2 (1 image) and Recovery | 108 | 17, 0 |
| 7412 | 3 | The same | **Fails** P4 (80 late), P2 (50 images) and Recovery | 122 | 15, 0 |
| 7413 | 3 | The same | **Fails** P4 (121 late), P2 (8 images) and Recovery | 132 | 16, 0 |
| 7422 | 3 | `host-losses` | Passes | 2 | 44, 38 |
| 7423 | 3 | `host-losses-in-outage` | Passes | 2 | 59, 46 |
| 7424 | 3 | `subsets` | Passes | 15 | 43, 42 |
| 7425 | 3 | `renamed-files` | Passes | 17 | 39, 39 |
| 7426 | 3 | `backlog` | Passes | 40 | 18, 9 |
| 7431 | 1 | `--object-store` | Passes | 26 | 53, 23 |
| 7432 | 1 | | Passes | 30 | 37, 15 |
| 7433 | 1 | 500 images | Passes | 19 | 43, 17 |

### Likely causes

- **P4.** The backlog after an outage drains too slowly on a saturated machine, as in [backlog-overload.md](backlog-overload.md). Six of the seven runs had under 5% of idle time for 135 to 205 s.
- **Saturation explains seed 904 least.** It had passed in eight of nine earlier runs, and here had under 5% of idle time for only 35 s, though mostly under 15% while it drained. One late image was
  at `base` from 180 s and at `main` from 237 s, and was processed at 265 s. The last fault at `base` ended at 217 s. We did not find out why it waited, so a fault in the scheduling of tasks is not excluded.
- **P2 and Recovery.** Each disk loss waits for the recovery from the one before, so the last began at 301 to 343 s, and the timeout came at about 360 s. In 922, 7411, 7412 and 7413 every
  image was intact at two sites or more, and in 923 the listed gaps are at the archive, which had lost a disk last. This looks like an unfinished refill, but these runs do not show that it would have ended.

### A control on 32 cores

The new seed 7414, with three ledgers and `--loss-after-death`, ran once on afd3b95 on a shared machine with 32 cores. It passed all 11 checks, with a longest wait of 18 s and
63% of idle time (44% in the lowest minute). That supports CPU time as the cause, but it is one run of another seed. None of the seven failed seeds was repeated.

### Later code

Fixes to sealing, eviction and the transport landed after afd3b95, and the table above does not cover them. On b31a3bd, with three ledgers on 8 cores, `subsets` (seed 7444), `renamed-files` (7445)
and `backlog` (7446) passed, with longest waits of 17, 17 and 39 s, and 32, 29 and 20% of idle time including the start. Seed 7448, with one ledger and 200 images, was stopped during its final comparison, and has no verdict.

### Two seeds on 32 cores, at 6c2a492

Seeds 904 and 921 ran once, at the same time, on an otherwise idle machine with 59% of idle time. Both met P4, with longest waits of 24 and 44 s, which supports CPU time as the
cause of the late batches above. **Each failed one other check:** 904 "Recovery without an operator", and 921 "Alerts of each detector exactly once" with one violation. The messages and
logs were not kept, so both causes are unknown. None of the runs in the table above had an alert violation. The suspects are the two latest changes to what a batch covers: publishing
without a file whose summit host is dead, and letting a superset join a sealed image.

## The audit of the release candidate

A tester who wrote none of the code chose the seeds 8531 to 8533 before any of them ran. Every run had three ledgers a site, `--drain-timeout-s 150`, network namespaces and
ext4 images on a RAM disk. The machine had 32 cores and other work, often a second audit, with load averages of 14 to 72. The first run was confined to 10 cores.
The new seeds have 500 images, 220 faults, `--loss-after-death` and hosts that are never replaced. The others have the options of the table above. Every run that started is listed.

| Seed | Images | Commit | Result | Wait (s) |
| --- | --- | --- | --- | --- |
| 921 | 200 | 0d7d944 | **Fails** P2 (1 image) and Recovery: violation 1 | 38 |
| 904 | 200 | e0f184a | Passes | 24 |
| 922 | 200 | e0f184a | Passes | 27 |
| 923 | 200 | e0f184a | Passes | 16 |
| 8531 | 500 | e0f184a | **Fails** Alerts (1 image): violation 4 | 27 |
| 8532 | 500 | e0f184a | **Fails** P1 (3 replies), P2 (2 images) and Recovery: violations 2 and 3 | 20 |
| 8533 | 500 | e0f184a | Passes | 17 |
| 921 | 200 | 047243f | Passes | 19 |
| 8532 | 500 | 047243f | Passes | 18 |

No run lost a file, missed the deadline, or had wrong, absent or repeated alerts. A seed does not fix the timing, so a pass after a fix does not show that the same state recurred.

### Violations

1. **A corrupt copy stayed under an image's name, and `verify` reported nothing.** A relay had bit rot in a surplus copy and then lost its catalog. It indexed the bytes
   as another version of that name, and nothing replaced them, because a sibling had the intact file. We first blamed the scrubber, but the relay's catalog had the digest of the corrupt bytes.
   fed654f moves such bytes to `alternates/`. `verify` logs that, and does not list it.
2. **An image was reported as saved while only one site had all of its files.** All three images had late files, and so two manifests, each of which was counted separately.
   The summit had evicted the first part of one image, and `base` had failed to sync the first part of the other two. 047243f requires the same two sites for all parts.
3. **The scrubber found bit rot after the drain timeout.** It needed 173 and 226 s for two files. Its interval began at each reply, so slow replies lowered its rate, and it also waits for a relay that has just died.
   26d9504 starts the interval at the request. We did not measure the share of each cause.
4. **A batch named its missing detectors by placeholders.** A watcher submitted 24 of 36 files during a partition, the loss of the summit's catalogs and a restart of the cluster. The batch listed
   12 missing files as `unnamed/25` to `unnamed/36`, although the reference has their names. All 12 got their alerts once, in a supplementary image. d79087e ("Do not deny a reference while the summit is catching up") fixes it.

### What the judge excuses

`testbed/test_audit.py` makes the checks fail one by one. Apart from the gaps in the first table, the judge has these.

- A copy with injected bit rot counts for every later saved or held reply, even after its site has quarantined the file. A copy that a disk loss destroyed counts for every later saved reply.
- The disks are read after a reply, so a reply that is slightly early passes.
- Random host deaths each wait for the recovery from the last disk loss. Only the host-loss phases, which these runs omit, test the loss of a host at every site at once.
- The reason `missing` is accepted for every detector of an image that was held more than 10 s after its readout, also for one whose file was punctual.
- If two cameras share an ID, P2 requires the winner's bytes, but accepts any other bytes beside them.
- The costly subscriber fails a check only if it delays over 1% of the images beyond 60 s.

### Cases outside the audit, on e0f184a

A separate driver used only the `polaris` command, four raw event streams and the data directories, on a `tiny` cluster with three hosts a site, network namespaces and default settings.
It compared each image's alerts with those of the same files in an undisturbed image, and checked late flags, versions and the final copies. Each case ran once on a commit.
The latency is the longest of the images that had a path throughout, and includes the start of the command.

| Case | Images | Result | Latency (s) |
| --- | --- | --- | --- |
| Relays and ledgers are killed or paused while small files and 12 MB files are forwarded | 33 | Passes | 21 |
| In an ocean outage, a host of every site is destroyed a minute after a backlog is saved. Then `summit` and `base` are killed together. | 70 | Passes | 10 |
| A full summit evicts, while `base` loses its disks and then has bit rot in 32 files | 39 | Passes, also on 047243f | |
| In an ocean outage, the summit and then `base` are destroyed at a saved reply. Then the ocean has 0.3 Mb/s, or works one way. | 21 | Passes | 6 |
| Bit rot in one of a site's two copies | 15 | Passes | 8 |
| With a `summit-main` link, two ledgers of `base` die, and then the site | 13 | Passes | 2 |
| Bit rot in surplus copies, and then the loss of that relay's catalog | 9 | **Fails** with violation 1. Passes on 047243f. | 2 |

The 15 scripts that reproduce faults of release 0.4.0 with a verdict pass on 0d7d944 and e0f184a. Ten further scenarios of restarts and site losses end with one version of each batch and all copies.
The script that needs a watcher of release 0.3.0 was not run.

## The audit after the last fixes

Another tester, who wrote none of the code up to 9a88eee, chose the seeds 9641 to 9643 before any of them ran. The options were those of the previous section. Two runs at a time shared
30 cores with tests and a separate cluster, at load averages of up to 102. Every run that started is listed, and none was repeated.

| Seed | Images | Commit | Result | Wait (s) |
| --- | --- | --- | --- | --- |
| 8531 | 500 | 9a88eee | **Fails** Recovery: violation 5. Alerts passes. | 51 |
| 9641 | 500 | 9a88eee | **Fails** Recovery: violation 5 | 27 |
| 9642 | 500 | 41f8185 | **Fails** Recovery: violation 5 | 23 |
| 9643 | 500 | 41f8185 | Passes | 37 |
| 904 | 200 | c8fdb42 | Passes | 23 |
| 921 | 200 | c8fdb42 | Passes | 27 |
| 922 | 200 | c8fdb42 | Passes | 35 |
| 923 | 200 | c8fdb42 | Passes | 75 |

In 923 one image exceeded 60 s, which the share of 99% allows. Its nodes' logs were deleted with the passed run, so the cause is unknown.

### Violation 5: bit rot was repaired after the drain timeout

The only message of each run was "not drained 150 s after the last readout", at 659 s. The comparison of all copies and batches that follows passed, and `verify` reported nothing.

| Seed | Last corrupt item | Injected (s) | Quarantined (s) | What delayed the scrubber |
| --- | --- | --- | --- | --- |
| 8531 | A reference file at `base` | 501 | 657 | A ledger lost its disk at 541 s, and a host died at 557 s. |
| 9641 | A batch of an inactive ledger of `archive` | 508 | 673 | Its disk was rolled back at 554 s. |
| 9642 | A reference file at `archive` | 478 | 656 | A host with a ledger died at 545 s. |

By the scrubber's constants, a pass over the files takes about 90 s, and it waits 30 s until the site gives up a dead relay. A ledger that becomes active continues its own pass, not its predecessor's.
A pass over an inactive ledger's batches takes 140 s. The last faults come up to 90 s after the last readout, because each disk loss waits for the recovery from the one before.
So 150 s do not always contain a pass. The audit does not record what it was waiting for at the timeout, so a second cause is not excluded.

We first left the limits of objects and files a second unchanged, because with real frames `scrub_mb_per_s` sets the pace of files. 98c6a0d then raised them 2.5 times,
and 8531 and 9641 [passed Recovery](#the-audit-after-the-faster-scrubber) with it. 9642 has no verdict on that code.
Scrubbing the live relays while one is absent would gain 30 s, and was not tried. The timeout was not changed, and these seeds have not run with the default of 300 s.

### Cases outside the audit

A separate driver used the `polaris` command, two raw event streams and the data directories, on a `tiny` cluster with three ledgers and three relays a site and network namespaces.
It hashed the disks at saved replies and notices, and compared each image's alerts with those of the same files in an undisturbed image.

| Case | Result on 9a88eee | Later |
| --- | --- | --- |
| 100 images during 15 cuts of 0.2 to 3 s, at random times, of the ocean or of `summit-base` | Passes, within 6.2 s | |
| 100 images during 39 restarts of relays by SIGTERM | Passes, within 5.3 s. Each relay exited within 1.3 s, without a traceback. | |
| Files are added to a saved image while the summit is isolated | Passes | Passes on 41f8185 |
| A client is killed after it has declared a further file of a saved image | **Fails**: finding 1 | Passes on 41f8185 |
| That file is abandoned, and the same happens with another | **Fails**: finding 2 | Passes on 41f8185 |
| A watcher has seven images, four with late files, and the isolated summit loses all disks | **Fails**: findings 3 and 5 | **Fails** on 41f8185 with finding 4. Passes on c8fdb42. |

The later runs of the last case began with a complete image, and also waited for the repeated upload of late files. No case lost a file, or had absent or repeated alerts.

1. **`report` counted an image as saved while an added file was missing.** Only the summit knew of the file, and its summary lost to that of any other site. 09f00cd fixes it.
2. **The summit itself said saved while a file of a second addition was missing.** The older, abandoned addition decided the status. ec1f3c5 fixes it.
3. **`status` said saved while only an emptied, isolated summit had the added files,** because `base` had more bytes of the image. 41f8185 fixes it.
4. **The watcher did not upload late files again** to an emptied summit until all older images were saved. c8fdb42 fixes it.
5. **A watcher's first image sets the expected number of files alone.** Its first two images each had four of six files, so the second was saved without naming the other two. They got their alerts
   in a supplementary image. A test requires this for dead detectors, so only `docs/watching.md` changed, which had said that it takes three images.

The four fixes have tests that failed before them, and no second reader.

### Review of the changes since f3c0589

We found no fault in the relay's shutdown order, the commit notice or the transport. The changes to `dashboard/test_demo.py` and `dashboard/browser.py` remove no assertion: the script only
waits for the page, and a load is repeated for one more error, only after a network change and within the same five attempts.

## The audit after the faster scrubber

A tester who wrote none of the code queued the seeds 8531, 9641, 9642, 10751 to 10753, 904 and 921 to 923, two at a time on 32 cores. The options were those of the previous section, and the audit's
code is unchanged since 9a88eee. The queue was stopped at violation 6, so 10752, 10753, 904 and 921 to 923 did not start. Recovery is the time from the last readout until the cluster had drained, with a limit of 150 s.

| Seed | Images | Commit | Result | Wait (s) | Recovery (s) |
| --- | --- | --- | --- | --- | --- |
| 8531, 9641 | 500 | 2b88c92 | Stopped after about 100 s, no verdict | | |
| 8531, 9641 | 500 | 2b7d2ad | Stopped after about 195 s, no verdict | | |
| 8531 | 500 | 70bd669 | Passes | 32 | 76 |
| 9641 | 500 | 70bd669 | **Fails** Alerts (1 detector): violation 6 | 24 | 69 |
| 9642 | 500 | 70bd669 | Stopped after about 40 s, no verdict | | |
| 10751 | 500 | 70bd669 | Stopped after about 25 s, no verdict | | |

The runs on 2b88c92 and 2b7d2ad were stopped because reviews found that an equal sidecar could join two exposures (fixed in 74e79bf and fe9646e), and that the watcher looped on a refused late file (fixed in ddf6ea7).
The audit's workload draws neither case. It has no sidecars, its second camera uses only the Python client, and a watcher's late file never conflicts with a stored one. A pass is therefore no evidence for these fixes.

### Violation 6: alerts were computed from a corrupt reference

At 34.9 s the audit flipped a bit of `reference-0/D003.fits.fz` at a relay of `main`, while `main` was processing `image-0025`. The batch was committed with status `ok` for that detector, and every subscriber received it.
The relay quarantined the file 0.3 s after the image was processed.

`_open_verified` in `pipeline/inputs.py` hashes a shared mapping of the file, and the pipeline decodes that mapping later. Nothing detects a change between the two. We replayed the fault's bit (offset 53372, bit 3) around `run_job`.

| Time of the bit flip | Reply | Equals the published alerts |
| --- | --- | --- |
| None | 10 alerts | No |
| Before the digest check | `corrupt_file` | |
| After the digest check | 10 alerts, status `ok` | Yes, apart from the site's flux bias |

The error was small here: the same ten sources, with positions off by under 0.0001 pixels and fluxes by under 0.003%. We did not measure the effect of other bits. A science file that is read from disk takes the same path.
The mapping predates this release. **3f51a6e fixes it** by hashing the files again when the job ends.
The four cases of `tests/pipeline/test_bit_rot.py` fail before that commit and pass on it, and the replay of the bit flip after the digest check now returns `corrupt_file`.

## The audit after the second digest check

A tester who wrote none of the code ran the whole queue of the previous section on 3f51a6e, two at a time on 32 cores. The options and the audit's code were unchanged. Each seed ran once.
The review's `tiny` cluster shared the machine for four minutes of 9641 and 10751, at the lowest priority.

| Seed | Images | Commit | Result | Wait (s) | Recovery (s) |
| --- | --- | --- | --- | --- | --- |
| 904 | 200 | 3f51a6e | Passes | 22 | 52 |
| 921 | 200 | 3f51a6e | Passes | 16 | 75 |
| 922 | 200 | 3f51a6e | Passes | 30 | 82 |
| 923 | 200 | 3f51a6e | Passes | 16 | 63 |
| 8531 | 500 | 3f51a6e | No verdict |  |  |
| 9641 | 500 | 3f51a6e | Passes | 24 | 102 |
| 9642 | 500 | 3f51a6e | No verdict |  |  |
| 10751 | 500 | 3f51a6e | **Fails** P1 (1 held reply) and Alerts (1 detector): violations 7 and 8 | 21 | 95 |
| 10752 | 500 | 3f51a6e | **Fails** Recovery: violation 5 | 23 | Over 150 |
| 10753 | 500 | 3f51a6e | Passes | 17 | 76 |

No run lost a file or had a false saved reply. A seed does not fix the timing, so the pass of 9641 does not show that its bit flip fell inside a job again.

### Violation 5 again, in seed 10752

The audit flipped a bit of `image-0479/D005.fits.fz` at a relay of `archive` at 497 s. The relay quarantined the file at 662 s, 3 s after the timeout. In between, that relay was down from 506 to 523 s,
a second host's disks were rolled back at 575 s, and the third host died at 583 s. The scrubber waits for an absent relay, and a ledger that becomes active continues its own pass.
The logs do not show the scrubber's progress, so we do not know the share of each delay. The comparison of all copies and `verify` passed. The faster scrubber has therefore not removed this failure.

### Violation 7: an emptied, isolated summit reported a rival's files as held

| Time (s) | Event of `image-0147` in seed 10751 |
| --- | --- |
| 157.7 | The first camera's image is saved at `summit` and `base`. The second camera gets a retryable error, because two summit ledgers are down and no batch has decided. |
| 159.8 | `base` commits the batch. |
| 159.9 | The summit loses all its disks. |
| 161.3 | The link from `summit` to `base` is cut, until 189.9 s. |
| 166.1 | The second camera declares the image again, and the summit seals its files. |
| 167.4 | The summit answers a status request with held. It has none of the winner's files. |

The second camera was never told saved, and ended with a conflict. Every site ended with the winner's files and one batch, and the summit has the rival's 36 files in `alternates/`.
`docs/ingest.md` describes this behavior, which does not excuse it. The summit could not know of the winner, and must take pixels, so the reply can be avoided only by weakening
what an isolated summit reports after a loss. **Neither the product nor the check has changed.**

### Violation 8: the Alerts check depends on the order of tied alerts

In seed 10751, `D031` of `image-0336` has the expected ten alerts, with the last two swapped. Alerts are sorted by significance. In the separate run of `builtin-1`, both have 9.6307964, and the position decides.
`base` multiplies the fluxes by its bias before they are rounded to single precision, which gives 9.7032938 and 9.7032928. `are_alerts_equal` compares the rows in order.

A replay of the camera's files with the pipeline of `base` equals the published detections byte for byte, and the rows pass the check once both lists are sorted by position.
The fault is in the check, and the run stays a failure. Computing the expected rows with the processing site's pipeline would be stricter than the present check, and would need no tolerance.

### Review of 88e4509 and 3f51a6e

The new tests of both commits fail on 2490796 and pass on 3f51a6e. We found no fault in the second digest check. The gateway's watch lists [still have that gap](pipeline-cost.md#verifying-the-inputs-twice).

For 88e4509, a command submitted six files and a sidecar to a `tiny` cluster. The FITS headers were then changed, and a watcher with an empty journal found the directory, with the sidecar unchanged.
Each case ran once, with the summit cut off so that the first image stayed unsaved.

| FITS files that the watcher finds | Watcher of 2490796 | Watcher of 3f51a6e |
| --- | --- | --- |
| Another `DATE-OBS`, the same names | `ID+2` without alerts | `ID+2` with alerts |
| Another `DATE-OBS`, other names | **They join the old image** | **They join the old image** |
| The same exposure, with every header edited | `ID+2` without alerts | `ID+2`, which **repeats the 60 alerts** |

1. **A second exposure with other file names joins the old image.** The image then has 13 files, and `ID+supp1` publishes the second exposure's alerts with the first one's readout time.
   The refused submission keeps its equal sidecar and stays pending. `taken_names` has only the names that conflict, so the others count as missing, and `_can_join` submits them with `adds_files`.
   With the link up, the refused submission was saved first, and the files became an image of their own. 6b5ee66 fixes it: after a refusal, only the summit's report says which names are missing.
2. **Without its journal, the watcher processes an exposure again if all its headers were edited.** With the link up, both commits do so, with or without a sidecar.
   88e4509 extends that to an unsaved image with an equal sidecar, which the watcher does not tell from the first case.
   The review of 6b5ee66 found the same for identical files under other names.

That review confirmed the fix of the first case on a `tiny` cluster. It also found that a dead detector's refused file was now skipped as a copy, so the refused names now decide only what may join an image.

## Extra phases at c8e09593

The manual summarizes these steps.

`--extra-faults` names phases that follow the random faults, and with `--image-count 0` they run alone. Before each phase,
empty hosts replace the dead ones, one site at a time. The same checks judge all phases.

| Phase | Steps |
| --- | --- |
| `host-losses` | A minute after new images are saved, one host of every site is destroyed, with a gap of up to 60 s between two sites. Further images are submitted, and the hosts are replaced. This is repeated with no gap. A site's only ledger is stopped with its host, and keeps its disk. |
| `host-losses-in-outage` | The same, with the ocean cut before the new images, so that only two sites have them. |
| `subsets` | Two thirds of each image's files arrive, and the summit's ledgers lose their disks. The watcher then finds the other files, or the Python client submits them in two calls. This is repeated with the summit isolated. |
| `renamed-files` | Files have random names, so only their headers pair them with the reference. In one field, all files share their `DETECTOR` card. Some files come late and alone, after a restart of the summit's ledgers. |
| `backlog` | The isolated summit has space for 4 images, and 24 commands each submit one. The link returns after 40 s. |
| `burst`, `burst-with-faults` | The audit measures the capacity, and reads out 25 s of work at five times that rate. No image may be published as partial. The faults cut the ocean and kill a relay of `base` for 8 s at the peak. |
| `host-rollback` | An image commits with one processing site. The summit's ledgers return to a snapshot from before that, with their vote logs, and reach only the other site, which must commit a new image. This is repeated with the sites exchanged. |

## The audit with the corrected Alerts check

a981415 pairs alerts by position, and accepts a swap only between signal-to-noise ratios that agree within one part in a million. Sorting both lists would have accepted any order.
A tester who did not write it compared the two checks. Both rejected 33,000 mutated inputs. Of 3,000 correct inputs with a tie, the old one rejected 358 and the new one none.
d21d1ae makes the drain timeout name what it waited for. Its product code equals that of 3f51a6e.

The same tester ran the two seeds that had no verdict, and the two failed ones for diagnosis, once each with the same options. **The failures on 3f51a6e stand**, because nothing that caused violations 5 and 7 has changed.

| Seed | Images | Commit | Result | Wait (s) | Recovery (s) |
| --- | --- | --- | --- | --- | --- |
| 8531 | 500 | d21d1ae | Passes | 25 | 76 |
| 9642 | 500 | d21d1ae | Passes | 17 | 94 |
| 10751 | 500 | d21d1ae | Passes | 24 | 98 |
| 10752 | 500 | d21d1ae | Passes | 24 | 92 |

### The delays of violation 5

In one run each, a file that was corrupted just before the death of an archive host was found after 80 s, and without the death after 20 s. The failed run of 10752 had 76 s left. The code of `Scrubber.handle_tick` accounts for the 80 s:

| Seconds | Cause |
| --- | --- |
| 30 | No relay is scrubbed until the site gives up the absent one. With default settings, that takes 600 s. |
| 10 | Each ledger has its own set of unscrubbed objects, so the new active ledger waits for a new pass. |
| About 40 | That pass starts at the oldest object. |

### Two wrong answers in the state of violation 7

Both were reproduced on real nodes with one ledger a site, and **neither is fixed**. Camera A's image is saved and committed, the summit loses all its disks, and camera B submits other bytes under the same ID.

1. **With a `summit-main` link, both cameras are told saved,** if the summit reaches only `main`, and `main` has not heard of A. B's files reach all four sites, but get no alerts, and `fetch` returns A's.
   With the default links, B was never told saved.
2. **A retry of A gets a conflict** while the isolated summit holds B's files. It succeeds after the link returns.

A cure for the first is to withhold saved until the image's partner has seen the manifest. Its cost is that no image would be saved over the bypass while its partner is unreachable.

## Arrivals, withdrawals and private programs

No audit had a client for these. It now follows each site's feed, and a private program adds images that operators withdraw or supersede.

**Why the new images are private.** No existing subscriber may see them, so no existing check needed an exception for a withdrawal. They are also outside `Workload.originals`,
from which bit rot draws its targets, so each seed keeps its faults. They do add load. Public withdrawals, readers' certificates, embargoes and `arrivals --fetch` remain unchecked.

| Run, with 14 nodes on three cores of a busy machine and `--cadence-s 2` | Listed files at each site | Private images, withdrawals | Result |
| --- | --- | --- | --- |
| Seed 1, 60 images, 26 faults | 795 | 6, 4 | Passes |
| Seed 4902, 100 images, 60 faults, `--loss-after-death` | 1,235 | 10, 7 | Passes |
| No faults, and a product that shows everything to every token, omits `withdrawn_image_id`, and lists no arrival at `base` | | 2, 2 | Each new check fails, and so does P3 |

The third run also showed a mistake of the audit. Both of its private images were withdrawn, so no search could show one to the member. The first image now stands,
and with that change all five routes reported the disclosure.
