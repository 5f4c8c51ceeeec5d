# The promise audit

The simulator runs the state machines, but not SQLite, TLS, the kernel or the clients. The audit runs everything, and
was written independently of the code under test. `docs/guarantees.md` lists the promises and checks.

## Method

Fourteen nodes run on packet-level links (400 and 40 Mb/s, 150 ms, 1% loss, MTU 1500). Each has a 3 GB ext4 file system
on a loop device backed by a RAM disk. Of every 100 images, 99 are 0.5 MB frames and one is a 60 MB frame. The reference
is replaced three times. Four library and four plain SSE subscribers stay connected, and two more replay at the end.

| Fault | Count in 220 | Injection |
| --- | --- | --- |
| Kill; restart of the whole cluster | 32; 2 | SIGKILL to the process group |
| Pause; pause of 35 to 70 s | 22; 2 | SIGSTOP |
| Link down; silent partition; one-way partition | 14; 12; 12 | A random link, or a random cut between sites |
| Empty disk; rolled-back disk; corrupt votes | 6; 4; 2 | One site at a time, until its voter has recovered and its images are at two sites |
| Corrupt catalog; deleted catalog | 8; 8 | Random sectors overwritten, or the files unlinked, under the running node |
| Bit rot in an image; a reference; a batch | 24; 12; 16 | One bit, with the modification time kept. Never the last intact copy. |
| Full disk | 14 | Every free block is taken every 50 ms, including the reserve that the node releases |
| Failed fsync | 14 | An `LD_PRELOAD` library returns EIO for 10%, 50% or all calls |
| Clock step | 16 | The same library: 90 s, an hour or a day, either way |

Most faults last 1.5 to 20 s, and 35% of node faults apply to a whole site.

The scenario checker was reused for duplicates, gaps, digests and flags. Four parts of it were too weak for this job:

| Weakness | Replacement |
| --- | --- |
| Two frames are submitted in rotation, so a file or batch under the wrong ID passes. | Every image has different bytes. |
| "Saved" is checked against file names, and a site's "held" not at all. | Bytes are compared when the reply arrives, and each ledger is polled five times a second. |
| Alerts are scored against the sky with a 1% margin, which hides one wrong detector of 189. | Each detector must equal a separate pipeline run. |
| References and stored batches are never compared. | Both are, at all four sites. |

## Can the checks fail?

`tests/testbed/test_audit.py` gives each check a record with one defect. One real run (100 images, 70 faults) also had
four bugs seeded in a copy of the source, and reported all four:

| Seeded bug | Violations |
| --- | --- |
| One receipt makes an image saved | 27 false "saved" reports |
| A receipt is never withdrawn | 24 false "held" reports; missing copies; no convergence |
| Publishing without a commit | 74 under P3, such as two digests for one image |
| The oldest reference is pinned | 122 |

## What it found

No run lost an image, or delivered a batch twice or in two versions. The first two bugs below appeared in the first
random run. The other three came from reading the code, and no random run reached them. Each has a regression test.

1. **A clock step gave wrong late flags**, in both directions: 130 of 5,000 deliveries. The summit computed the first age
   as its own wall clock minus the camera's readout time, and a restarted node did the same. Sending the age in the
   declaration was rejected, because a request can wait in the socket of a paused ledger. Storing monotonic times on
   disk was rejected, because it fails with an empty disk or a reboot. The client now pairs its clock with the summit
   ledger's monotonic clock, and nodes pass that offset on in their advertisements (`model/camera_clock.py`).
2. **A ledger or gateway exited in a loop** if it had to create a database on a full or failing disk. It now waits.
3. **A replaced reference could become the newest again.** Sequence epochs took their order from the wall clock, so a summit
   that restarted after a step back numbered the new reference below the old one. An epoch now exceeds every known one.
   This fix was made before its test ran, so the failure itself was not observed.
4. **A saved image was published with failed detectors.** With empty summit disks and one dead base relay, no site had
   a receipt, so the summit declared the files lost after `seal_timeout_s`, although they were on that relay. It now waits
   until no site lists a copy and every neighbor's relays answer.
5. **Failing fsync at the summit sealed an image as partial**, which dropped the other detectors' alerts although the
   camera was still retrying. A relay now reports the failed upload, and that restarts the seal timeout.

The audit had mistakes of its own. It first compared `snr`, which follows the site-dependent flux, so every batch failed;
it now compares the flux error, and the flux within the site's bias.
It first allowed a missing detector after a long fault, which would have hidden bug 5.
The first node failure benchmark sometimes injected its fault after the batch had arrived; it now refuses such a run.

## Runs

| Commit | Seed | Images | Faults | Result |
| --- | --- | --- | --- | --- |
| Before the fixes | 1 | 140 | 70 | 16 wrong flags, 10 crashes; the alert check was not yet valid |
| Before the fixes | 2 | 500 | 220 | 130 wrong flags; the alert check was not yet valid |
| Fixes 1 to 3 | 3 | 300 | 200 | None: the camera's files were deleted by mistake during the final comparison |
| f63d4dc | 4 | 250 | 220 | Pass |
| 2e9c5d9 | 2 | 500 | 220 | Pass |
| 18288d6 | 3 | 300 | 200 | Pass |
| e762fbc | 6 | 300 | 200 | Pass |
| 09c71b5 | 101 | 500 | 220 | Pass: 5,000 deliveries (1,296 late), 7,853 copy reports |
| 09c71b5 | 102 | 500 | 220 | Pass: 5,000 deliveries (1,492 late), 9,149 copy reports |
| c75e02a | 103 | 130 | 80 | Pass |
| c75e02a | 104 | 500 | 220 | None: at two images a second, stopped for lack of time after every delivery and before the checks |
| d43bdf6 | 103 | 500 | 220 | Pass: 5,000 deliveries (1,602 late), 7,621 copy reports |

At 09c71b5 the slowest of the 551 images with a path took 6.6 s, at a load average of 50 on 32 shared cores. Nodes exited
12 times, each to rebuild a database that the audit had damaged.

One of 2,000 new simulator schedules failed at 09c71b5 (seed 9001839). `base` had read a batch back and deleted its
register, but a full disk delayed that commit. Both batch files then rotted, and the delayed deletion removed the last
copy. Since c75e02a a failed commit cancels its deletions, and the same 2,000 schedules pass with an unchanged checker.
Bit rot in both files after the deletion, before a third ledger has the batch, still lost it: see `batch-restoration.md`.

## The audit of 0.2.0

The checks, limits and schedules are those of 724a9bb, except for the "held" check at 822bb3e. Seed 203 uses only 60 MB
frames: `--standin-interval 1 --image-count 24 --fault-count 110 --cadence-s 15`. Before 822bb3e added the first option, a
wrapper set `workload.STANDIN_INTERVAL = 1`. The three runs of each earlier commit shared 24 cores with the simulator and
tests. A bit rot fault that finds no eligible file is not counted.

| Commit | Seed | Images | Faults | Copy reports | Images with a path; slowest | Result |
| --- | --- | --- | --- | --- | --- | --- |
| bbfb776 | 201 | 500 | 219 | 6,421 | 188; 6.8 s | Pass |
| bbfb776 | 202 | 500 | 219 | 6,291 | 114; 8.0 s | **P1 fails**: 3 false "held" reports |
| bbfb776 | 203 | 24 | 110 | 3,126 | 10; 6.6 s | Pass |
| 9148bb7 | 201 | 500 | 219 | 6,424 | 185; 4.8 s | Pass |
| 9148bb7 | 202 | 500 | 220 | 6,325 | 113; 7.9 s | Pass |
| 9148bb7 | 203 | 24 | 110 | 3,254 | 10; 3.7 s | **P1 fails**: 1 "held" report, just before an eviction |
| 822bb3e | 203 | 24 | 110 | 3,435 | Not computed | Pass with the revised check below, which excused 1 "held" report |
| 8196b86 | 204 | 150 | 66 | 3,078 | Not computed | Pass, with the strict check |

The other eight checks passed in the first six runs. Their logs hold 30 tracebacks and 30 exits, each a `DatabaseLostError` on a
node whose database the audit had damaged. `polaris simulate --seed 9200000 --schedules 2000` had no violation at either
commit. With `--bug`, 200 of 200 schedules detected `signal-before-sync` and `publish-before-commit`, and 19 of 2,000
detected `evict-with-one-copy`.

### Seed 202: a receipt survived a rollback

A survey adds a manifest to a relay's `intact` set even if the files have not arrived. The snapshot of `archive-relay-1`
was taken while two images were arriving. After the rollback the relay still listed both as intact, so the ledger kept
their receipts, for 97 s and 122 s. Such a receipt also counts toward "saved". Nothing was lost, and an eviction reads the
other copies again, but in a large archive the repair would wait for a whole pass of the scrubber.

Since 9148bb7 a relay reports a durable count of its confirmations. A count below the one stored with the last receipt
withdraws every receipt that relies on the relay. The cost is a survey of the relay's whole share after a rollback, or after
a crash that follows failed catalog commits. It was not measured on a large catalog. Confirming only complete shares was
rejected without a trial, because a share can still grow through rebalancing.

The seed does not fix the timing, so the passing repeat is weak evidence. The regression test in
`tests/simulation/test_custody_scripts.py` fails at 724a9bb and bbfb776. Its first version only waited for the refill, and
passed without the fix because of the scrubber. An independent review of the fix found no fault.

The count does not show a rollback of the ledger: see [below](#a-receipt-survived-a-rollback-of-the-ledger).

### Seed 203: a race in the audit

At 9148bb7 the summit replied "held" 0.1 to 0.2 s before it logged the eviction of that image from a full disk. The audit
reads the 189 files after the reply, and the previous poll took 0.2 s, so the reply was probably true and the deletion
overtook the reads.

Excusing every evicted copy would hide a false reply after an eviction. At 822bb3e a missing file was excused only if
the audit had read the complete, intact object at that site, and the ledger logged the object's next eviction after the
status request was sent. Deletion follows that log line. The order comes from the log's size before the request, because
clock steps change its timestamps.

The seed was repeated once at 822bb3e, on 10 cores, and all nine checks passed. **The new excuse was used once** in 3,387
"held" reports (`evicted_after_request_count=1`), so the old check would have failed again. It covered the run's only
eviction: `image-0000` at the summit, 9.8 s into the run, while the disk of `summit-relay-1` was full.

The check is weaker than the old one in one case. If a file disappears after the last intact read, a false reply is
excused when the eviction is logged between its request and the read of that file. Detecting that needs the time of each
deletion. Conversely, a true reply still fails if the eviction overtakes the audit's first read of the object.

An independent review reproduced that weakness, so **the excuse was reverted**. Its
[replacement](#the-held-check-uses-the-time-of-each-deletion) observes the time of each deletion.

### New promises that only tests cover

The audit's faults and workload do not reach these. Their tests passed at bbfb776.

| Promise | Test |
| --- | --- |
| A batch that is corrupt at every ledger is restored | `publication/test_restoration.py` |
| Siblings repeat a slow relay's tasks; a starved worker fails no detector | `publication/test_backup_tasks.py`, `pipeline/test_pool.py` |
| A transformed reference is registered | `pipeline/test_registration.py` |
| A truncated file gets its own ID; reports use the commit time | `client/test_scanner.py`, `client/test_report.py` |
| A node exits when a long-lived task fails | `node/test_supervision.py` |
| Data of 0.1.0 opens whole | `node/test_stored_formats.py` |

A rolling upgrade from 724a9bb to this code delivered 168 images once and on time, and `verify` passed. Five differences
between the sites' files cleared within 35 s.

## After 0.2.0

### A receipt survived a rollback of the ledger

A relay confirms a smaller share only after its ledger has acknowledged the loss. A rolled-back ledger has no record of
that acknowledgement, so it found the object in `intact` and kept its old receipt. This was found by reading. With the
scrubber disabled, six scripts of `tests/simulation/test_receipts.py` reproduce it at 12ba23a: a rollback across a
quarantine (also with the relay down at first), an eviction and rebalancing, and 2 of 16 pairs of ledger and relay
snapshots. A test on real processes also got "held". The audit had missed it because it rolls back a few seconds, four
times a run.

| Option | Outcome |
| --- | --- |
| Survey everything at each start | Rejected: a restart would take time in proportion to the catalog. |
| The relay counts its losses, and the ledger requires the same count | Rejected: a crash during an eviction, or a quarantine while the ledger is down, would cause a full survey. |
| The relay keeps a log of its losses | Withdraws the fewest receipts, but needs a bound, and a full survey beyond it. Not built. |
| The ledger issues a counter, and a larger one at the relay shows a rollback | Rejected: after a rollback of both disks, equal counters can belong to different histories. |
| **The ledger issues a counter with a nonce, and accepts only those that it has stored** | Chosen (2056c21). The ledger commits before it sends, so its own crash never looks like a rollback. |

Only the last was built. `docs/storage.md` calls the number a generation. A detected rollback costs a survey of the relay's
whole share, as an empty ledger disk does; that was not timed on a large catalog.

`scale.py catalog --history 1000000 --images 2 --idle-s 4 --workers 1` ran once at each commit, with all 14 nodes on 3
cores and a RAM disk. The three ledgers restarted in 1.4 to 1.7 s at d9ac7cd and logged no rollback, against 1.8 to 2.2 s
at 12ba23a. Relays took 5.2 and 5.4 s, against 7.8 and 8.7 s. The commits also differ in unrelated changes. A run with 3.65
million images was stopped during its setup, at 19 GB of RAM disk.

Upgrades from 12ba23a, ledgers first and relays first, archived each image and logged no rollback.
`polaris simulate --seed 9300000 --schedules 2000` had no violation at d9ac7cd.

### Confirmations whose commit fails

The reported count advanced even if the commit failed, so a later crash caused a full survey. The obvious fix, reporting
only the committed count, is unsafe. The confirmation is still sent, because an eviction on a full disk needs it. Its
receipt would carry the count of an earlier, smaller share, and a rollback to that share would not show.

A confirmation now counts only if a file was indexed since the previous one. Failed commits during scrubbing therefore
cost nothing. A crash after an uncommitted confirmation of a new file or generation still causes a full survey.

### "Held" during a deletion

The ledger withdraws a receipt before it releases the files, but any survey that found every file restored it. Two
orders did that, and each has a script that fails at 12ba23a. The false receipt lasted until the relay's next report.

| Order | Fix |
| --- | --- |
| A reply to another survey predates the release and arrives after it. | The ledger does not release an object during another survey of it. The next round, a second later, tries again. |
| A later query runs on another store thread before the deletion. | The relay ignores queries for the object until the deletion ends. |

An independent review reproduced three more orders in the simulator. Each false receipt ended at the relay's next tick
(0.1 s on a real relay, which must first get a reply from its store). Two other sites had verified their copies.

| Order | False receipt | Fix |
| --- | --- | --- |
| A release is delayed past a later survey and a duplicate of its own query. | 45 ms | A duplicate query does not become the latest one again. |
| A release is delayed past a rollback of the ledger. | 15 to 40 ms | A reconnection of the ledger invalidates earlier releases. |
| The deletion is queued in the store across that rollback. | 15 to 40 ms | From the release on, reports omit the sequence from `intact`. |

The second fix alone failed its test, because the relay did not notice a restart that took 0.1 s. The relay now also sends a
report before it deletes. It does not wait for an acknowledgement, so after an unnoticed restart from an older disk the
receipt lasts while that report is in transit.

The review also reproduced a needless full survey. A report can carry a generation whose commit is still running. The
ledger then stopped accepting older ones, so a crash of the relay looked like a rollback. It now discards only the
generations below that of a query which the relay has answered.

### The "held" check uses the time of each deletion

| Option | Outcome |
| --- | --- |
| Also read the object before each request | Rejected: it doubles the reads of a poll, and a file can still disappear between its read and the request. |
| inotify | Rejected: its events have no time, and do not show which log line a write added. |
| **Keep each file open across the request** | Chosen (91bf48a). The bytes stay readable, and the ctime of an unlinked inode is the time of its deletion. Opening 189 files takes 0.7 ms. |

The audit opens the files before the request and again at the reply, and then runs the old comparison. If that fails, the
reply is accepted only if the ledger logged the object's eviction after the request, and one of the two sets of open files
is complete, has the camera's bytes, and lost no file before that eviction. The log's timestamp is corrected for the
injected clock step. `tests/testbed/test_audit_held_check.py` has 7 true and 22 false replies, each with three clock offsets.

An independent review found two false replies that the check of 12ba23a rejects and that of 91bf48a accepted:

| False reply | Fix |
| --- | --- |
| A file is corrupt at the request and the reply, and is rewritten in place after the deletion has started. | A file whose size or mtime changes while it is open is rejected. |
| A file is deleted between its opening and the request, within 10 ms of the eviction. | Each file must still be linked after the last one is opened. |

Two limits remain. A ctime can be one kernel tick early, so a file that disappears within 10 ms before the eviction, and after
all were open, counts as evicted. A true reply still fails if one request spans the arrival of the last file, the
verification at two other sites and the start of the deletion.

A stress run on real processes had 30 small images, 39 evictions, concurrent verifications and a delay of 0.2 s before each
comparison. Of 469 "held" replies the old comparison failed 20, and the new check none. Seed 301
(`--image-count 45 --fault-count 55 --cadence-s 4`, 3 cores, with both changes) passed all nine checks with 3,027 copy
reports, but had no eviction.

## The audit of 0.3.0

Seeds 203, 303 and 403 use `--standin-interval 1 --image-count 24 --fault-count 110 --cadence-s 15`, and the others the
defaults. Seed 203 ran on 10 cores. The others shared 16 to 26 cores with each other, the simulator and tests, at load
averages of up to about 50.

| Commit | Seed | Images | Faults | Copy reports | Images with a path; slowest | Node exits | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 95e2620 | 203 | 24 | 110 | 2,912 | Not computed | 2 | Pass |
| ee6495f | 301 | 500 | 220 | 9,029 | 197; 10.6 s | 10 | Pass |
| ee6495f | 302 | 500 | 220 | 6,247 | 169; 9.6 s | 7 | **P1 and Recovery fail**: one ingest got a false conflict |
| ee6495f | 303 | 24 | 110 | 4,253 | 12; 18.1 s | 0 | Pass |
| 77f116e | 304 | 500 | 220 | 9,665 | 267; 4.8 s | 7 | Pass |
| 34b1c5c | 302 | 500 | 220 | 6,772 | 206; 5.5 s | 7 | Pass |
| 52b2f4e | 401 | 500 | 220 | 5,661 | 133; 8.0 s | 7 | **References fails**: 63 images used a replaced reference |
| 52b2f4e | 402 | 500 | 220 | 6,700 | 189; 7.0 s | 12 | Pass |
| 52b2f4e | 403 | 24 | 110 | 3,391 | 15; 6.4 s | 3 | **Late flags fails**: 8 deliveries of one image |
| e9a0342 | 401 | 500 | 220 | 5,915 | 156; 7.4 s | 7 | Pass; the summit refused images until it had the reference |
| e9a0342 | 403 | 24 | 110 | 4,034 | 16; 3.9 s | 4 | Pass |
| e9a0342 | 501 | 500 | 220 | 8,984 | 315; 8.8 s | 9 | Pass |
| b103f57 | 601 (half length) | 250 | 109 | 3,633 | Not computed | 5 | Pass |
| b103f57 | 401 | 500 | 220 | 6,680 | Not computed | 7 | Pass |

Seeds 203 to 304 had `evicted_after_request_count=0`, although seeds 301 and 302 logged 40 evictions at ee6495f. Each of the 31
exits of seeds 301 to 304 was a `DatabaseLostError` on a ledger or gateway whose database the audit had damaged.
`polaris simulate --seed 9900000 --schedules 2000` had no violation at ee6495f or 77f116e.

### Seed 302: a corrupt file prevented its own repair

The audit flipped a bit in a file of `image-0029` on `summit-relay-0` and deleted that relay's catalog, while the camera
waited for "saved". Without an indexed digest, the relay adopted the corrupt bytes as another version of the name. The ledger
asked the camera for the missing file, and the relay refused the upload with `ConflictError`, which the client does not retry.

The image was saved a second later, and the other seven checks passed. Had the summit held the only copy, the camera could
not have repaired it. By its code, the directory watcher would have submitted the file under a second image ID.

Since 34b1c5c a relay accepts an upload that a confirmed manifest lists, and still overwrites nothing. The race needs both
faults within a second of the ingest, so the passing repeat is weak evidence. The regression test on real processes in
`tests/node/test_recovery.py` fails at 12ba23a and ee6495f. That fix was incomplete: a camera that was already waiting for
"saved" could upload while the relay had no confirmed manifest, and got the conflict in 6 of 12 trials. The client now retries
a relay's conflict if the ledger lists the same digest, and none of 10 trials failed.

### Seed 401: an isolated summit pinned a replaced reference

A reference was confirmed at 143 s, and the summit was cut off from 146 to 208 s. At 152 s all its disks were rolled back to
before that reference. A restarted ledger waits for peers only briefly, so it pinned the old reference until the link healed.
The code was the same in 0.2.0. An isolated site cannot tell such a rollback from a restart.

| Option | Assessment |
| --- | --- |
| Take no image after any restart until a peer answers | A power cut during a link outage would stop the survey. |
| Pin after the link heals | No alert would be later, but the manifest could not be sealed, and "held" depends on it. Not built. |
| **The camera's journal lists recent references (e9a0342)** | An isolated summit that lacks one refuses new images, as it does with an empty disk. |

A review of e9a0342 found two gaps, which `tests/simulation/test_reference_rollback.py` reproduces. A peer counted as reachable
one step before its inventory was merged, and an archive that lacked the reference ended the refusal. The check now applies
until a processing site answers. Waiting for both was rejected: a journal entry that no site knows would then stop alerts in
an ocean outage. The check does not cover
a reference that another client added and that no image has used yet. Nor does it cover a `base` that has lost its catalog too,
while `main` and the archive are down; a simulator script reproduced that. The test in `tests/node/test_recovery.py` fails at ee6495f.

### Seed 403: a batch arrived unflagged after its deadline

With `deadline_s = 20`, one batch committed at 18.6 s and arrived unflagged at 21.3 to 22.8 s. Nine other test clusters were
running, at a load average of 85. The flag describes the start of a delivery, and gateways do not log their writes, so the
delay may have been the subscribers'. One gap was real: the flag was computed before the payload was encoded. It is now computed
again afterwards. We cannot say whether that would have prevented this failure.

### Two more ways to keep a false receipt

A review of b017faa found no defect that it introduces, and two older ones. Four scripts in
`tests/simulation/test_receipts.py` reproduce them at 12ba23a and ee6495f. No random run reached them. The false receipt
lasted until the object's next survey, which can be a whole pass of the scrubber.

| Order | Fix (77f116e) |
| --- | --- |
| A confirmation is queued before a quarantine or a deletion, and adds the sequence to `intact` again. A ledger that is down meanwhile never sees the loss. | A confirmation that was requested while the sequence was intact cannot add it again. Reports omit a lost sequence until the ledger acknowledges the loss. |
| A reply that lists every file is delayed past a quarantine and the next confirmation. | A survey ignores a reply older than the relay's last report without the sequence. |

Omitting the sequence from reports was tried alone first, and failed when the relay restarted too. One order remains, by
reading: a confirmation is queued before the object's first receipt and runs after a loss, and the relay restarts before
the ledger has received a report. In one more order, a reply that is delayed past both a quarantine and a reconnection gave a
false receipt for 1.0 s in the simulator. Neither is fixed.

### Is the "held" check as strict as that of 12ba23a?

Only a reply that fails the old comparison reaches the new code, and the run counts each one that is then accepted. With a
count of 0, the runs above passed the old comparison too.

The fixture of `tests/testbed/test_audit_held_check.py` also ran all 85,842 valid scripts of up to five steps (evict, delete
either file, rename, store, corrupt). A reply was labelled true if every file was intact at one instant between the request and
the reply. The old check was modelled as "every file is intact at the comparison".

| Reply | Both accept | Both reject | Only the new check accepts | Only the old check accepts |
| --- | --- | --- | --- | --- |
| True | 10,145 | 36,238 | 4,354 | 0 |
| False | 2,313 | 32,792 | **0** | 0 |

Both accept a false reply if the file arrives before the comparison. The fixture waits 20 ms before an eviction, so it does
not exercise the 10 ms tolerance of a ctime.

### Rolling upgrades from 12ba23a

Fourteen nodes on packet-level links were upgraded one at a time, 5 s apart, under a camera and subscribers of both versions.

| To | Order | Images | Slowest batch |
| --- | --- | --- | --- |
| ee6495f | Ledgers first | 107 of 0.5 MB, one a second | 2.9 s |
| ee6495f | Relays first | 107 of 0.5 MB, one a second | 2.0 s |
| ee6495f | Random | 13 of 60 MB, one in 8 s | 3.2 s |
| 52b2f4e | Random | 101 of 0.5 MB, one a second | 2.8 s |

Both subscribers got each batch once and on time, every site ended with the camera's bytes, and `verify` passed. No node
exited by itself. In the last run `main` had three surplus files of one image, which were gone 3 s later.

### Promises of 0.3.0 and their tests

| Promise | Test |
| --- | --- |
| No receipt survives a ledger rollback or an eviction | `simulation/test_receipts.py`, `node/test_recovery.py` |
| One slow stream does not limit a short link | `transport/test_short_channel.py` |
| Streams and client connections are released | `transport/test_stream_pools.py`, `client/test_connections.py` |
| Memory is released | `node/test_allocator.py`, `storage/test_forwarding_cache.py`, `storage/test_shared_memory.py` |
| Bulk resumes sooner; the oldest image goes first | `transport/test_scheduler.py`, `transport/test_congestion.py`, `storage/test_write_order.py` |
| Only the workers of a peak are replaced | `pipeline/test_pool.py` |
| Channel metrics | `deployment/test_monitoring.py` |
| Re-execution with `PYTHONMALLOC=malloc` | `node/test_allocator.py`, `gateway/test_failures.py` |
| Data and clients of 0.2.0 keep working | `node/test_stored_formats.py`, and the upgrades above |

At ee6495f, 1,607 tests passed under load and one failed. A killed fork server had closed its socket before its exit status
was available, so a job got a `RetryableError` instead of a new server. Since 52b2f4e the relay checks the socket, and all
1,616 tests pass. Both runs skipped the 41 tests that need `POLARIS_SAMPLES`.

## What this does not show

- Power loss: `kill -9` keeps the page cache, and so does the injected fsync failure. See `power-loss.md` and
  `tests/storage/`.
- Real-size frames, or more than ten subscribers.
- The deadline for every image: with this many faults, only 20% to 56% of the images had a path throughout.
- Bit rot in the only copy of a file, which `tests/node/test_recovery.py` covers.
