# Baseline

The tag `baseline` is commit 1660c293469320941f96eaa959598dded3d5e61f: the first with the whole main job, its README, and the
four acceptance scenarios seen passing (journal/decisions/scenarios.md). Its benchmark is `python benchmarks/headline.py`, whose
last lines are alert latency under link faults and goodput.

The parts were built and tuned side by side, so the baseline already contains most of the transport, pipeline and
fan-out tuning. Ratios against it are therefore small. The gain of each earlier change is in that part's journal entry.

## Conventions of earlier benchmark figures

`docs/benchmarks.md` describes the links and the *idle* and *separate* machines. The *loaded* machine is of the idle one's kind, with other
work running at load averages of 13 to 130. Its wall times vary up to fourfold, and its CPU times up to twofold.
A commit marked `~` is the one that recorded the figure, which was measured on a working tree shortly before it.

## Figures of release 0.3.0 that were not measured again

The data path, the gateways and the ledgers have changed since these were measured, so they are only a guide to the current code.

| Measure | Result in release 0.3.0 | Target | Method, machine and commit |
| --- | --- | --- | --- |
| 6 GB frames on 60 machines, published by `base` | 5.5 to 7.0 s healthy, at most 9.7 s under faults | 10 s; 15 s | `multi_host.py camera`, one run, 16 relays a site, `failover_threshold_s = 10`, separate, cf4ff34 |
| A night on 30 machines, with restarts of nodes and sites and no destroyed host | p50 1.58 s, p99 11.34 s, maximum 20.31 s; all copies verified | | `whole_night.py`, one run, separate, ee6495f; 91f13d1 gave a p99 of 18.82 s |
| Throughput of eight relays a site | 7.0 to 8.5 Gb/s in five runs, and 3.7 in one that started late | 6.5 times one relay (8.1 to 9.7 in those five) | `multi_host.py throughput`, separate |
| Goodput of 6 GB at 10 Gb/s, MTU 9000, eight relays | 6,517 Mb/s (HDTN 6,273, rsync 3,328, GridFTP 2,870, none of which encrypts or syncs) | Twice the best peer, **missed** | `goodput.py`, medians of three, idle, RAM disk, bbfb776 |
| Goodput of 6 GB at 1 Gb/s | 911, 911 Mb/s | 900 | `goodput.py --file-count 189`, loaded, b103f57 |
| Goodput of 2 GB at 1 Gb/s with 0 to 5% loss; at 20 and 300 ms | 865 to 791; 926 and 726 Mb/s | | `goodput.py`, single runs, loaded, RAM disk, fecca11 |
| Slowest image with a 200-image backlog on the backup; while it drains on the primary | 2.0 s; 3.1 to 3.9 s (4.8, 3.9 and 8.2 s when loaded) | 5 s | `scale.py catalog --backlog 200 --subscribers 5000`, then `--healthy`; d4e5641, 2d9c76a |
| Slowest image with `main` killed; frozen | 2.1; 3.0 s, and up to 7.2 s during its restart | | `polaris scenario run site-failure`, loaded |
| Latency that one killed or paused node adds | At most 3.1 s in 36 cases | 5 s | `node_failure.py`, two subscribers, loaded, 18288d6 |
| Slowest image with one relay starved of CPU | 5.0 to 8.4 s | | `slow_relay.py`, 3 cores, proxy links |
| Commit to the last of 5,000 subscribers: standard mix; unfiltered; 40,000 alerts | At most 0.27; 1.01; 0.75 s | 1; 2; 4 s | `fanout.py`, five images, idle, bbfb776 |
| The same for 50,000 subscribers on 8 gateways | Median 3.4 s, maximum 6.0 s | 5 s, **missed** by the maximum | 10 images, separate, 905ac67 |
| Pipeline CPU time for a 6 GB image | 29.4 to 31.8 s with AVX-512, and about 80 with a rotated reference | 45 s | `pipeline.py --profile full --detectors 32`, scaled to 189, idle, bbfb776 |
| Latency with 3.65 million images and a backlog of 4,000 | 5% above an empty catalog | 10% | `scale.py catalog`, RAM disk, idle, 19e07f8 |
| Restart of a ledger, gateway or relay there | 1.2 to 3.1 s | 5 s | The same |
| Catch-up of `main` and `archive` while observing | 54 and 49 times the image rate | 4 times | `scale.py catch-up --backlog 60`, RAM disk, 24 cores, 9148bb7 |
