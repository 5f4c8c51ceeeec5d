# Extra faults in the simulator and the audit

## Problem

Release 0.4.0 passed 10,000 simulated schedules and the audit with one ledger a site. It still lost saved files when one host
died at every site, saved an image without some of its files, dropped the alerts of late files, and stalled on a full summit.
Neither tool could draw these faults:

- A simulated host died only while two other sites had all its files. The audit waited for the repair of one loss before
  the next. Both shortened `relay_replacement_timeout_s` from 600 s to 30 s.
- Every retry declared every file, and every file had the name of its reference file.
- A simulated schedule had at most five images, and its disk limit ended with its faults. The audit's full disks lasted for seconds.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where do the faults go? | Among the random faults, or in a phase after them | A phase. The promise about host losses starts a minute after an image is saved, and a schedule's faults last 20 s. With its own random stream, a phase also leaves the audit's seeds alone: the drawn faults and images of 904 and 921 to 923 are byte-identical to those of b6d7635. |
| Which hosts die? | Any, or those with one chosen file | Those with the file. It makes every run a test of the worst case. |
| What if a host runs its site's only ledger? | Erase the ledger, or stop it | Stop it. Empty ledgers at four sites exceed "an empty disk at one site at a time". |
| How does the audit make the summit small? | A filler file, or `capacity_gb` and a restart | `capacity_gb`. A filler also starves the catalog, which is another fault. It was not tried. |
| May the summit refuse a subset? | | Yes, with a conflict. It must then accept the whole image. |

Wrong guesses:

- The audit's first backlog had 20 images from one Python client and space for 5, and 0.4.0 passed it with a longest wait of
  13 s. One client uploads in order, so its images do not compete for space. Each of 24 images now has its own command, with space for 4.
- The first renamed files did not show the wrong detector name, because two files were late together, or the summit still had the
  declaration in memory. One file is now late alone, after a restart of the summit's ledgers.
- The audit first required a batch to name the detector of every absent file. A watcher with `--file-count` and unpredictable
  names knows only their number, so in that case alone the batch must list exactly that many files as missing.
- Deferring file messages in the simulated relay, as production does, broke two scripted counterexamples. They assumed that
  both tasks end within 1 s. They now wait 2 s, and still fail with their seeded bugs.

## Excuses

| Excuse | State |
| --- | --- |
| The audit let the watcher's images be saved without the files that the watcher had abandoned. | Removed |
| The audit asked the product's routing whether a path was up, and took P4's limit from the product's default. | Removed |
| The audit let no ledger lose its disk after a host had died. | `--loss-after-death` lifts this. It is an option because it changes the faults of earlier seeds. |
| The simulator needed neither alerts nor a reason for a file whose only copy was ever destroyed. | A batch must now name the failure. |
| The simulator excused an image in an outage if the ledgers' own inventories had no reference history. | It now excuses only a reference that no disk at the summit or `base` has. |
| A copy that a fault destroyed still counts for a "saved" reply. | Kept. The image was saved, and a site cannot know of the loss at once. |
| A ledger that cannot write does not count towards a working majority. | Kept |

## Results on 0.4.0

The machine had 32 cores that other tests shared, at load averages of 35 to 110. The simulator ran the source of b6d7635 with
only the simulator changed, on seeds 0 to 99. The audit ran seed 1 with one ledger a site, each phase alone, with `--python`.
Without an extra fault, seeds 0 to 399 pass.

| Fault | Failing schedules of 100 | Audit |
| --- | --- | --- |
| `host-losses` | 53 lose a file | 10 files lost, at gaps of 40 s |
| `host-losses-in-outage` | 81 lose a file | 11 files lost, at gaps of 31 s |
| `subsets` | 68 drop alerts, and 2 never recover a ledger | Two images are saved with one file each, and refuse the others |
| `renamed-files` | 36 drop alerts, and 5 never recover a ledger | A lone late file gets `no_reference` for good, and two images are saved without a file |
| `backlog` | 48 are late | 17 of 24 images are late, by up to 87 s with a path up |

That backlog also had eight "saved" replies while only `base` had the whole image. In the one that we traced, the summit had evicted the
image's first part before its last arrived. Each file may have been at two sites, so these are not counted as evidence.

## Results after the first fixes

These runs precede the new commit protocol. Each had one ledger a site and ran once.

| Product | Run | Result |
| --- | --- | --- |
| a86deb8 | Audit, `backlog` | Passes. The longest wait with a path up was 52 s, at a load average of 110. |
| a86deb8 | Audit, `renamed-files` | Fails: with `--file-count 6` and five files of unpredictable names, the image was saved. |
| aebcffd | Audit, `renamed-files` | Fails: the watcher now waited for that image to be held, and never uploaded its sixth file. |
| 584ce5b | Audit, `renamed-files`, `subsets` and `host-losses` | All pass. |
