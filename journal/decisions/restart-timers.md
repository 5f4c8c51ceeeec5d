# The first batch after a whole site's restart

## Problem

With three ledgers a site, the first batch took 4.24 s after the summit's processes started, and 4.47 s after those of base
([measurements](replicated-commit.md#measurements)). The target is 4 s, and a healthy image takes about 1.6 s. Three ledgers
also cost 0.11 to 0.24 s on healthy links, against a target of 0.1 s.

The machine had a load average of 75 to 105 on 32 cores, and one run of `benchmarks/host_failure.py sites` took 11 and 12 s. We
therefore traced timers on the simulator's virtual clock, and imports in CPU seconds. **The benchmark has not been repeated on an
idle machine, so neither target is shown to be met.**

## Timers

| Wait | Change |
| --- | --- |
| A summit replica that had started less than 2 s ago waited 0.5 s before sealing, in case a sibling had sealed meanwhile. | It does not wait for an image that a client has declared to it since. A duplicate manifest would be harmless. |
| The first heartbeats and inventories left before a route existed, and the next ones 0.5 s later. | A new route makes them due at once, and so does the inventory of an unknown process. |
| A ledger waited 0.2 s for the push of a manifest that it lacked. | It does not wait if the offering site has only just become reachable. |

Virtual seconds from the start of the site's relays to the batch at base, for 16 restarts each, with files of 100 kB an image. The
simulator draws processing times at random, so we give the mean and the maximum. We did not measure the three changes separately,
but the stage times of one summit restart showed 0.50 s between the last file and the manifest before, and none after.

| Site | Ledgers | Before | After |
| --- | --- | --- | --- |
| Summit | 3 | 1.43, 1.63 | 0.96, 1.39 |
| Summit | 1 | 0.89, 1.07 | 0.70, 0.84 |
| Base | 3 | 0.57, 1.12 | 0.54, 1.09 |
| Base | 1 | 0.93, 1.25 | 0.59, 1.05 |

We expected timers to explain base too. With three ledgers they do not, so its time is in starting processes and moving pixels.

## Imports

| Cause | Change | CPU seconds before | After |
| --- | --- | --- | --- |
| Each relay imported numpy for two type definitions. OpenBLAS then started a thread for each core, and they busy-waited. | The definitions have their own module. | 1.97, 1.99 | 0.60, 0.53 |
| The fork server collected garbage while importing the pipeline. | It disables collection until then. The peak memory stays 217 MiB. | 1.42, 1.63, 1.73, 1.73 | 1.19, 1.32, 1.50, 1.52 |

Only about 0.1 s of the first row was on the relay's main thread. The rest competed with the site's other starting processes. An
[earlier attempt](site-recovery.md) at the second row found no gain in wall time. A third of what remains is numba importing
`scipy.linalg`, which we left alone.

## Three ledgers on healthy links

For 30 images in the simulator, whose syncs take at most 2 ms, the median latency is 0.525 s with one ledger and with three. No
timer or tick is therefore on that path. The rules add two syncs of the batch in series, one at a sibling in each voting site. We infer
that the measured cost is those syncs and the contention of 30 nodes for one disk, and changed nothing.
