# A batch does not wait for a dead summit host

## Problem

If the only copy of a sealed file died with a summit host and the camera had gone, the batch waited for `relay_replacement_timeout_s` (600 s).
The wait had a reason: a detector named as lost got its alerts only from `polaris reprocess`, so giving up early would have dropped them.

## Options, compared on paper

| Option | Verdict |
| --- | --- |
| A shorter `relay_replacement_timeout_s` | It also starts the refill of the whole host, and still drops the alerts. |
| A second manifest without the file, and a late-files manifest when it returns | Two manifests race for one register, and the image would count as sealed without a file that it has. |
| A new detector status | Peers and subscribers of 0.4.0 cannot decode it. |
| **The existing `FilesLost`, sent earlier, and a lost file counts as not covered** | No new message or format. Batches of 0.4.0 have the same reason text, so their recovered files are published too. |

## Decisions

- Giving up the batch and reporting a lost file were one decision. They are now two, because the second is a critical alarm and the host may return.
- The batch waits for two thirds of the deadline. Partial images wait for five sixths, but here a search and two share queries follow.
- A relay must have been silent for a sixth of the deadline. Otherwise a restart would split the batches of a backlog, which are all past their deadline.
- A dead relay of `base` no longer blocks the decision, because one dead host at each site is within the fault model.
- The summit used to tell both processing sites. `main` would then give up a file that `base` holds and is sending over a slow ocean, so `base` now
  passes on only what it lacks too.
- A saved image still waits for a dead relay of `base` that held it. That takes two dead hosts within the seconds before the batch.
- A ledger finds the batches with failures from their summaries, 64 a second and newest first, and stores which it has examined. A mark set at the
  commit was rejected, because the batch store and the catalog do not commit together. Files that never return are polled from the relays' claims, so
  their batches are not decoded again.

## What went wrong

The first cluster test saw a whole batch, because the camera's open client uploaded the files again. The fault needs a camera that has exited.

## The wait starts at the failed search

The first rule measured the wait from the readout. Every image of a backlog is past that time, so its batch gave up a file about
4 s after the link to `base` had returned, even if the file's host was only paused. The camera should have uploaded the file again by
then, but the watcher checked only its oldest unsaved image, which cannot be saved during that outage. The batch then said "the only
copy of the file was lost", which was false. Seed 921 of the audit has this order of faults, and it once failed with one such kind of
violation. Its messages were lost, so the link is an inference from the code; both parts have a test that fails on the earlier code.

| Change | Reason |
| --- | --- |
| The watcher checks every unsaved image in turn, five a second. | It also restores the summit's only copy during a long outage. |
| The batch waits for half of the deadline after the search has failed. | A fresh image still has its batch after about 37 s, and a backlog gives the camera the same chance. |
| The summit keeps the failed searches and repeats `FilesLost` every second. | The search of a late image repeats only every 30 s. |
| The reason says that no host that answers has the file. | That is all a site can know. The earlier text is still recognized. |
| A saved image waits at least 30 s for its two dead hosts, and no longer forever. | Either host may return, and the camera has left. |
| A manifest that is older than the process and new to its catalog counts as held by the unheard sites. | The stored receipts of those sites are lost with the catalog, and miss whatever passed while the ledger was down. |

We rejected a wait for as long as some client polls the image. A coordinator that has no files polls too, and would hold the batch forever.

## The test that expected an unlimited wait

A simulated test required a whole batch after the last copy of a saved file had been on a dead relay for 90 s. That contradicts P4, because a path
is up, so it failed once the wait had a limit. Its replacement requires a whole batch after an absence of 30 s. After 90 s it requires a first batch
within the deadline, every alert exactly once over two batches, and no remaining report of a loss.
