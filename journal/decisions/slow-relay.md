# A relay that is slow but alive

**Problem.** In the first whole night, one `base` machine lost much of its CPU time to its host, and 15 of 408 images missed
the deadline (`whole-night.md`). Every batch waits for every relay's share, and `main` gets its files through the same relay.

`benchmarks/slow_relay.py` reproduces this by alternating SIGSTOP and SIGCONT. The first two duty cycles that were tried
mostly did not: with stops of 1.5 s and 2.2 s the maxima were 12.8 and 4.8 s, probably because the relay counted as dead.
Short stops, or stops of the workers alone, do the damage.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Flap damping of relay liveness | Misses the worst case, in which only the workers are slow and no channel times out. |
| A relay with overdue work is not live for placement | Needs a new message to the upstream relays, a hold time, and a way to test the relay again without giving it work. A fixed threshold misfires on 6 GB frames. |
| Backup tasks, as in MapReduce | No state beyond one image and no new message. A mistake costs repeated work on relays that have finished. Each image pays the grace period. |

Once half of a site's relays have finished their share of an image, the others get as long again.

- At `base`, that grace is 2 to 20 s. The ledger then has the summit send the unfinished files to the finished relays, and
  the first result for a detector counts. Rebalancing releases the extra copies.
- At `summit` there is no second copy yet, so the ingest client applies the rule, with at least 1 s, to the files that it has
  not started to upload.
- `main` has no backups. `base` publishes in its place, and a backup would send files across the ocean twice.

## Results

Maximum alert latency in seconds, for each of three runs of ten 60 MB images, 8 s apart. The whole cluster ran on 3 cores
of a shared machine, with proxy links, a RAM disk and two relays a site. The first image, before the throttling, took 2.3
to 5.9 s. The first "after" run of each row is cbe6765 or 17aee29, and the others are 8b3b2d6, which has other changes too.

| Slow process | Options | 724a9bb | After |
| --- | --- | --- | --- |
| Workers of a `base` relay, ocean down | `--workers-only --ocean-down --stop-s 1.5 --run-s 0.05` | 58.3, 60.6, 58.9 | 5.3, 5.0, 5.5 |
| A whole `base` relay | none: stopped for 0.5 s, running for 0.02 s | 31.1, 23.4, 21.2 | 6.4, 8.4, 8.0 |
| A whole `summit` relay | `--relay summit-relay-1` | 10.0, 14.2, 12.7 | 5.1, 5.1, 5.5 |
| A whole `main` relay | `--relay main-relay-1` | not run | 6.0 (one run; 3.9 without the first image) |

With backup tasks alone (cbe6765), one run with the slow summit relay reached 34.0 s. That led to the client's rule.

No backup task started without a slow relay on 2 cores: neither at this cadence (latencies of 8 to 16 s), nor at an image
every 3 s, which is far more than 2 cores carry (138 to 175 s; 724a9bb delivered only 7 of those 20 images before the run
ended). Shares that take 10 to 40 s, as 6 GB frames might, were tested only in the simulator.

## A starved worker lost alerts

Reading the code for this showed a wrong result: three timeouts marked a detector as failed, even if the worker had hardly
run. A timeout now counts only if the worker is asleep or has had half of the limit in CPU time. Otherwise the run is
repeated with twice the timeout. Limiting CPU time alone was rejected, because a plug-in that hangs in `sleep` uses none.

## A relay that falls silent

A paused `base` host cost its share the 2 s of `link_timeout_s`, the pull, and up to 0.5 s until the next request for results started
the tasks. A restarted one got its files back before its workers ran. Images took 5.7 and 9.7 s. Three changes were measured only
together with the new failover rule, so their separate gains are estimates from the timers that they remove.

| Change | Removes |
| --- | --- |
| A sender gives no new fresh file to a stalled peer. Files in flight stay, because a cut link stalls all peers within moments. | 1.65 s for the files that had not started |
| Backup tasks start when the owner stalls or restarts, and without a grace period. | 1.4 s for the files in flight or unprocessed |
| After backup tasks, results are requested at the rate that their number allows. | Up to 0.45 s |

The 16 faults of a `base` host in two runs each with and without an ocean outage then cost -0.26 to 1.03 s. What remains of a pause is
the 0.63 s until the stall, 0.25 s for the tasks, and 0.2 to 0.5 s for the subscribers of the paused gateway. Starting backups on missing
results alone would race the stall too, but it cannot tell a silent relay from one with a crowded detector.

*Wrong guess:* that a stall proves a failure for the rest of the image. A relay that is busy with 6 GB can miss two heartbeats, and its
whole share would have been sent twice. A relay that answers again is now trusted unless it has restarted, and one request is at most 256 MB.

## Host faults on ten cores

One run of `host_failure.py hosts` at 0d7d944 had 60 MB frames, packet-level links, a RAM disk and 10 cores of a machine with a load of 20 to 32.
A healthy image took 1.84 s. Pauses and silent cut-offs cost 0.04 to 0.47 s. Three of the 15 faults missed the target of 1 s: a restart at `base` (1.10 s),
a restart at `main` (1.24 s) and the death of a host at `main` (1.01 s). In the first, backup tasks started 0.29 s after the kill and `base` held every
file at 1.15 s, but processing ended at 2.59 s instead of 1.39 s. The restarting processes share the workers' cores here, which is the likely cause. We did not isolate it.
