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

## What this does not show

- Power loss: `kill -9` keeps the page cache, and so does the injected fsync failure. See `power-loss.md` and
  `tests/storage/`.
- Real-size frames, or more than ten subscribers.
- The deadline for every image: with this many faults, only 20% to 56% of the images had a path throughout.
- Bit rot in the only copy of a file, which `tests/node/test_recovery.py` covers.
