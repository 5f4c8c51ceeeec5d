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
