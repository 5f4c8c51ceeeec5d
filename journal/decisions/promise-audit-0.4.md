# The promise audit of release 0.4

## Problem

The audit of 0.3.0 passed while a stress test got "saved" for 63 of 189 files. It could not see that. It submitted every
image whole through one Python client, so nothing stalled or died. It took the detectors of a batch from the manifest, which
the product writes. It also excused an image from P4 if its path was down at any instant of its first 60 s, and under 220
faults in 500 s that is almost every slow image.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| What is an image? | The manifest, or the camera's files | The camera's files, less those that it abandons. The watcher abandons files by itself, so for its images a reply may omit exactly the files that it lists as abandoned. They must still arrive in the end. |
| Where do alerts come from? | The stored batch, or a subscriber's stream | The JSON stream. The stored batch only names the reference and the detectors with zero alerts. |
| How is another release audited? | Copy the audit into its checkout, or name its interpreter | `--python`. One script, `client_program.py`, calls the client libraries and the separate pipeline run in that interpreter. Only the status requests and the event stream readers use the audit's own code. |
| When is an image late? | 60 s of unbroken path from readout; any unbroken 60 s; 60 s of path in total | The total. The first two almost never apply under dense faults. A healthy image needs about 2 s, so 60 s leaves room for many detections of a failure. |
| How does a signal hit a half-finished upload? | A timer, or the summit's disk | The appearance of the image's directory at the summit. Disturbed images have 36 files, because a client sends 6 nearly at once. |
| May a ledger lose its disk after a host has died? | | No. That loss may never end, so a second one could exceed the fault budget of the commit. |

Wrong guesses:

- The costly subscriber first ran for 35% of a run. In 200 s that is 70 s, outages covered part of it, and 0.3.0 passed P4
  with delays of 46 s although its gateways answered none of 560 requests. It now runs for 100 s.
- "Missing" first counted as a false reason when the camera abandoned a file after only 4 s. That was the audit's mistake.

## Results

All runs shared 32 cores with other tests, at load averages of 57 to 92. They used network
namespaces with an MTU of 1500, and ext4 images on a RAM disk. They are shorter than the default of 500 images, and allowed 70 to
150 s instead of 300 s for the final repair. No failed run was repeated on unchanged code.

| Product | Seed | Ledgers a site | Images | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 101 | 1 | 200 | 60 | Fails 8 of 10 checks: false "saved" for 10 images, detectors without alerts in 14, empty batches after a reference during the outage, two images for one exposure, and 9 unflagged late batches |
| 0.3.0 | 103 | 1 | 140 | 31 | Fails 9 of 10, for the same reasons. With the costly subscriber active for 100 s, 114 images are late. |
| da6e48a | 101 | 1 | 130 | 41 | Fails: fault 1 |
| 2d80ffc | 102 | 1 | 240 | 105 | Fails: fault 1 |
| 3d9ee3c | 104 | 3, four hosts die | 200 | 70 | Fails P4 with 11 late images: faults 2 and 3, and 5 images that were submitted before a power cut |
| 27b901c | 105 | 3, two hosts die | 200 | 71 | Fails: faults 1, 4 and 5 |
| 7a26efb | 111 | 1 | 200 | 89 | Fails: fault 6 |
| 7a26efb | 112 | 1 | 200 | 89 | Fails: faults 6 and 7, with 22 late images |
| 7a26efb | 113 | 1 | 200 | 89 | Passes. One image waited 69 s with a path up. |
| 687b203 | 105 | 3, four hosts die and are replaced after 30 s | 200 | 73 | Fails: fault 6 only. The longest wait with a path up was 33 s. |

These first runs did not pass on three seeds of one commit; [later ones](#the-second-audit) did with one ledger a site. In none did a subscriber see two versions of a
batch or a detector's alerts twice, and every false "saved" came from fault 1.

### Faults found

| | Fault | State |
| --- | --- | --- |
| 1 | The watcher declared only the files that were present. An image with late detectors was "saved" and not partial, and the late files became an unrelated image. | Changed in 7a26efb. It did not recur in four runs. |
| 2 | With three ledgers that start seconds apart after a power cut in an outage, new images waited for `main`. | Fixed, with tests in the simulator. |
| 3 | An image that reached `base` on a full disk stayed in memory, and unsaved, until its batch was committed. | Fixed in 5b97a0b. The reduced case is saved 1 s after space returns. |
| 4 | With a dead host at `base` and one at `main`, a restart of their siblings left no ledger of any site able to recover. Every later restart stranded the images in flight: 45 of 206 batches were missing with all links up. | Open. The recovery rules need the host to be replaced. `--host-replacement-s` adds that operator. |
| 5 | Status called a disk failing 90 s after it had space again. | Reported, and not checked again. |
| 6 | The alerts of a watched file that came late named the file (`D000.fits.fz`) in place of the detector (`D000`). | Reported, and not checked again. |
| 7 | 18 images from an outage waited for `main` after `base` had lost its catalogs and restarted. | Reported. The cause is not known. |

## The stress scenarios

Each ran once, with default settings and one ledger a site. The first five rows ran on 9e1525d, and the others on da6e48a.

| Scenario | Expected | Got |
| --- | --- | --- |
| The summit ledger restarts during a multi-host upload | 189 files, all alerts | 189 files and 9,869 alerts after 3.5 s |
| It pauses for 5 s instead | The same | 189 files and 9,869 alerts after 8.0 s |
| The camera stalls for 33 s, or the summit's relays for 40 s | One batch with every alert | One batch of 9,934 alerts each, after 35 s and 46 s |
| The summit is rolled back | Pixels stored, right reference | Held at once while isolated; both batches use the new reference |
| Two cameras send one ID | One whole submission wins | One winner and one conflict in each of 5 races |
| A readout host has not uploaded | Not saved | Not saved after 100 s: "partial: 3 declared files have not arrived" |
| A watched camera stalls for 15 s | One image | One image of 6 files and 60 alerts, with and without `--file-count` |
| A reference is added during an ocean outage | Base publishes with it | 59 alerts from `base` within 0.8 s, by field and by ID |
| The summit ledger restarts with an unsent backlog | The backlog commits | All 20 within 16 s of readout. On 9e1525d, 6 of 20 still waited for `main`. |
| `main` is destroyed, and the base ledger restarts or is emptied | They commit when base returns | All 53 did. One more image, submitted with `--resubmit`, waited for `main`. |
| A nested filter twice a second | No effect on others | 24 of 24 batches within 1.6 s, and no worker restart |
| `alertId IN` with 500 values, twice a second | No effect on others | The slowest of 200 status requests took 49 ms |
| Stalled uploads are killed | The relay keeps running | No crash |
| One path returns a storage error | `verify` exits 1, the rest is scrubbed | Status names the path, other bit rot is repaired, exit status 1 |
| The archive is full | Back-off | 0 MB in each of four intervals of 20 s |
| Eight bias frames precede a science image | It goes first | Held after 1.6 s (0.9 s alone), before every bias frame |
| A subscriber reads at 30 kB/s | The library reports it late | `late` is false at 20, 34 and 48 s, and true at 62, 76, 89 and 103 s |

## The simulator

Its checker already judged "saved" by the declared files and each detector's alerts exactly once, under camera stalls and
client deaths. It had no deadline: every fault ended at once, and convergence could take 180 s. It now requires every
detector's alerts at both processing sites within 60 s of the end of the faults. In a quarter of the schedules it cuts the
ocean first, and requires a new image at `base` within 60 s.

Seeds 0 to 239 passed. In their 58 lasting outages, 31 older images had no batch at `base` about 20 s into the outage.
The simulator counts these as `stranded_images` and does not fail, because after a disk loss or a resubmission the commit
protocol has to wait. By the promise they are late.

In about 1 of 1,000 further schedules the new image was late as well: `base` had lost every disk and the summit had
restarted, so no reachable site knew which reference was newest. A missing reference may delay a batch, and a replaced one
would be a wrong answer, so the check now excuses exactly this state and counts it as `outage_without_reference`.

## The second audit

A second tester, who wrote neither the product nor the audit, repeated it after the relays' data path was rewritten.

### The data path

The audit had no file above 320 kB. Direct I/O starts at 512 KiB and the memory copies for workers at 4 MiB, so it reached
neither. About one image in 20 now has two files of 5 MB. The audit's pipeline is a plug-in, so since the fix of fault 8 its
workers read no memory copy. Only run 901 did that.

| | Fault, found by reading the code and reproduced by a test | State |
| --- | --- | --- |
| 8 | With a memory copy the worker hashed nothing, but a plug-in was given the stored file as `Image.path`. Bit rot in that file reached the plug-in. | Fixed. Only the built-in pipeline uses the copy. |
| 9 | The file digest comes from the chunks' buffers. A partial file that was truncated between two chunks was signalled as complete, with zeros in place of the lost blocks. | Fixed in eb45ef0. Such a file is read from the device first. |

A random test of one store on ext4 found nothing else in 53 seeds. Six tasks wrote overlapping chunks from pooled buffers, read,
uploaded and verified, with 585 injected I/O errors and a reopening in each seed. It compared 16,031 complete custody signals,
1,628 reads and 72 memory copies with the original bytes.

### Results

Each seed ran once, up to three at a time, on 32 cores that other tests shared. The network and the disks were as above. Except
for 901, a run had 200 images and 150 s for the final repair. "Longest wait" counts only time with a path up.

| Product | Seed | Ledgers a site | Faults | Load | Longest wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 192a61c | 901 | 1 | 47 | 80 | 17 s | Passes. A third of its 110 images had 5 MB files. 103 partial files got a bit flip, and 21 of the faults hit a relay in the middle of a file. |
| 80d4a7f | 902 | 3, dead hosts replaced | 92 | 106 | 79 s | Passes. About 11 images waited for `main` after `base` and the summit had restarted in the outage. |
| eb45ef0 | 903 | 1 | 89 | 99 | 54 s | Passes |
| e6eac9c | 904 | 3, dead hosts never replaced | 89 | 80 | No end | Fails P2, P3, P4, Alerts and Recovery: 24 images have no batch |
| d7d6ff0 | 911 | 1 | 89 | 74 | 58.5 s | Passes |
| d7d6ff0 | 912 | 1 | 89 | 76 | 39 s | Passes |
| d7d6ff0 | 913 | 1 | 89 | 75 | 36 s | Passes |
| d7d6ff0 | 921 | 3, dead hosts replaced | 90 | 112 | 122 s | Fails P4 with 100 late images, and Recovery |
| d7d6ff0 | 922 | 3, dead hosts replaced | 90 | 113 | 73 s | Fails P4 with 23 late images, and Recovery |
| d7d6ff0 | 923 | 3, dead hosts replaced | 93 | 112 | 73 s | Fails P4 with 3 late images, and Recovery |
| d7d6ff0 | 931 | 3, dead hosts never replaced | | | | No result. It was stopped after 21 s, for lack of time. |

The audit passes on three seeds of one commit with one ledger a site, and fails on three with three ledgers. No run had a false
"saved" or "held", a lost file, a wrong alert, two versions of a batch or a crash. The later commits 0a32ec4 (empty frames) and
9ba6c79 (sealing by siblings) were not audited.

### Causes

These come from the logs and the fault schedules. No case was reduced.

- **904 is fault 4.** One host was dead at each of the summit, `base` and `main`. The whole cluster then restarted, and later the
  summit again. A ledger recovers only with both siblings, so the images in flight stayed without a batch. They were identical at
  all four sites.
- **921 looks like fault 4 too.** A host of `base` died at 77 s, and every site restarted afterwards. For the image that we traced, `main` had its
  results 30 s before that host was replaced at 291 s, and proposed 3 s after it. 86 late batches arrived within 10 s of the replacement.
- **922 was a slow backlog.** The summit was down for 65 s. From 196 s on, the backlog was published oldest first at about two images
  a second, with one gap of 9 s before a 60 MB frame, shortly after a host of `main` had died. We cannot separate the load from the product here.
- **923 waited for `main`.** The whole cluster restarted 7 s before the outage, and `base` was then rolled back. Three batches came 3 s after the
  ocean returned. [Restarts while main is unreachable](outage-restarts.md) explains why the protocol has to wait. By the promise they are late.
- **Recovery failed in 921 to 923 by its timeout.** The audit starts a disk loss only when the images of the previous one are at two
  sites again, and counts `--host-replacement-s` from that moment too. A replacement therefore came 30 to 215 s after the death. The last fault ended
  15 to 45 s before the timeout. The comparison of all copies and `verify`, which followed, found nothing missing.

### Changed tests

We read the changes to existing tests from 27b901c to d7d6ff0, and the audit's own tests. The dashboard's checks of the backlog's
size, its drain time and "full in" are restored. The deleted tests covered deleted mechanisms: the store process, shared payloads,
allocator settings, interning and worker recycling. Two expectations of the transport follow changed rules: a stream restarts at the
third underused sample, and a slow link opens its pool later. Two tests of a corrupt only copy now wait for the forwarding cache to expire, and keep their assertions.

## After the last fixes

These runs were made by an author of the code, so they are not independent. At 9a37c08, which has the immediate refill, seed 951 with one ledger a
site passed all ten checks (200 images, longest wait with a path up 46 s), and 3,000 new whole-system schedules had no violation. At 2667d4a,
10,000 whole-system schedules (from seed 500,000) and 100,000 commit schedules (from seed 700,000) had none. The simulator counts images that
were in flight before an outage and wait for `main`, and does not fail on them: there were 1,080 in those 10,000 schedules.
