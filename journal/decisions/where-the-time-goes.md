# Where the time goes

**Result.** A 6 GB image takes 14 to 17 s, where this machine could do it in about 3 s. The target's load exceeds the capacity even without its burst,
and with the burst the throughput collapses. In all cases the processes were busy, so each needs less to do. The tails are small.

[After the work on speed](#after-the-work-on-speed), the target's load fits, and the 6 GB image is no faster. The first sections have the figures from before it: commit b04a3367, on one otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. All 30 nodes
(four relays and three ledgers a site, and two gateways), the cameras, the subscribers and the packet-level link emulator share it, so a "machine" below is a process.
The ocean has 150 ms and 1% loss. Checksums, fsync and TLS are on. [Scenarios](../../docs/scenarios.md#where-the-time-goes) defines the columns.

```sh
TMPDIR=RAM_DISK python benchmarks/time_shares.py full-size
python benchmarks/time_shares.py target --duration-s 100 [--no-burst]
```

## The main job: 6 GB in 189 files to 5,000 subscribers

A RAM disk, MTU 65,000, and healthy links of nominally 100 Gb/s. Each of three runs had one image, because a second does not fit in memory, and passed every check.
Cells are seconds after readout, as the median and the range of the runs. With four relays, 90% is all of them.

| Phase | Units | Half | 90% | All | The last one |
| --- | --- | --- | --- | --- | --- |
| Stored at `summit` | 4 relays | 10.5 | 10.6 | 10.6 (10.5 to 12.0) | Within 0.2 s of half |
| Stored at `base` | 4 relays | 11.1 | 11.2 | 11.2 (11.2 to 17.6) | Waited for the summit |
| Processed at `base` | 16 workers | 13.4 | 14.0 | 14.2 (13.1 to 15.5) | 0.95 to 1.10 times the mean work |
| Committed at `base` | | | | 14.3 (13.2 to 15.6) | |
| Delivered | 2 gateways | 15.3 | 15.4 | 15.4 (14.2 to 17.2) | |
| | 5,003 subscribers | 15.0 | 15.2 | **15.4 (14.2 to 17.2)** | Another one in each run |
| Stored at `main` | 4 relays | 13.7 | 15.7 | 15.7 (14.5 to 34.1) | The mean share of bytes |
| Processed at `main` | 16 workers | 15.2 | 15.5 | 15.7 (14.6 to 17.5) | 1.01 to 1.25 times the mean work |
| Stored at `archive` | 4 relays | 16.9 | 17.7 | 17.7 (17.6 to 34.4) | The mean share of bytes |

`base` published each time. The image was saved after 11.7 s (11.6 to 13.5). The single requests here are the deliveries: the typical one ended 0.6 to 1.0 s after the commit,
and the slowest 1.0 to 1.6 s after it. The last relays had no more bytes than the others, and differed between runs. We did not find out why a relay of `main` is 2 s behind.
In the slowest run, the machine's first, the relays spent five times as long in the kernel's file code. Probably its memory had never been touched.

The median run until 90% of the subscribers had the batch, 15.2 s. The first four columns are cores by `perf`, and the last three are shares of a process's time.

| Role | Computing | Sending and receiving | Files | Other kernel | Could run | On disk | Waiting | For |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Camera | 0.43 | 0.18 | 0.12 | 0.03 | 68% | 0 | 32% | The batch, after its upload |
| Relays | 6.0 | 1.35 | 1.45 | 0.90 | 72 to 93% | 0 | 7 to 28% | The previous hop; at `summit`, nothing was left to do |
| Workers | 9.8 | 0.03 | 0.08 | 0.62 | 43 to 47% | 0 | 53 to 57% | Files. A third of these processes are the pools' idle helpers. |
| Ledgers | 1.55 | 0.04 | 0.01 | 0.10 | 21 to 32% | 0 | 68 to 79% | Reports and results |
| Gateways | 0.80 | 0.22 | 0.01 | 0.09 | 8% | 0 | 92% | The commit |
| Subscribers | 1.25 | 0.03 | 0 | 0.08 | 29% | 0 | 71% | The commit |
| Link emulator | 0.28 | 1.20 | 0.05 | 0.79 | | | | |

The shares are measured, and the last column is inferred from the phases. With the scenario runner, that is 28 of 32 cores. The relays of one site also had 6 to 12 threads that
could run and had no core. No single process was at its limit: the busiest used 0.7 cores.

**The limit is about 3 s** at the rates of a lone core. ([They do not hold](relay-cost.md#why-6-gb-costs-more-on-the-idle-machine) when all cores are busy.) On one machine it is set by CPU time. At 6.0 GB/s for BLAKE3, 12.3 for AES-GCM, 12.5 for a copy, 3.45 for `send`, 7.8 for `recv` and 2.0 for Rice decoding, all measured
earlier on a similar core, the camera needs 3.7 core-seconds, the relays about 5 a site, the workers 11 at each of two sites, and the fan-out 0.4. That is 46 core-seconds, or 1.45 s of 32 cores.
The emulator's measured 35 add 1.1 s, and the ocean 0.23 s. The links' rate, 0.48 s, overlaps. The run used 425 core-seconds: workers 160, relays 147, the emulator 35, ledgers 26,
subscribers 21, gateways 17 and the camera 12. Most of the time of ledgers, gateways and subscribers is probably what they also use when idle.

## The target: 1,250 instruments, 22 images a second, 500 subscribers

The first 100 s of the scenario `target`: frames of 0.1 to 1.6 MB and a mosaic of 65 MB in 410 files, on an ext4 virtual disk, MTU 1,500, with a primary link of 1 Gb/s and a backup of 10 Mb/s.
The primary fails twice, and at 90 s the ocean is cut and a ledger of `base` is killed. The whole scenario of 825 s has not been run.

Two runs **without the burst** had 2,243 images each. They took 130 and 154 s, where the last readout is at 100 s. **Both failed P4** (K506, K507), and passed the other checks.

| Alert latency, s | Images | Median | Slowest 1% | First twentieth | Last twentieth | Late |
| --- | --- | --- | --- | --- | --- | --- |
| `mosaic` | 3 | 13.5, 12.8 | 24.9, 40.1 | 4.5, 7.3 | 24.9, 40.1 | 0 |
| `fast`, with a 20 s deadline | 240 | 12.8, 56.1 | 60.1, 102.5 | 2.6, 3.1 | 31.6, 55.9 | 84, 132 |
| `survey` | 2,000 | 12.7, 22.7 | 31.0, 56.2 | 2.5, 3.1 | 26.9, 48.0 | 0 |

| The mosaic, second run | Units | Half | 90% | All | The last one |
| --- | --- | --- | --- | --- | --- |
| Stored at `summit` | 4 relays | 1.6 | 1.7 | 1.7 | The mean share of bytes, at every site |
| Stored at `base` | 4 relays | 2.1 | 2.2 | 2.2 | |
| Stored at `main` | 4 relays | 6.4 | 6.8 | 6.8 | |
| Stored at `archive` | 4 relays | 6.8 | 7.2 | 7.2 | |
| Delivered | 2 gateways | 11.8 | 11.9 | 11.9 | |
| | 503 subscribers | 11.2 | 11.6 | 12.8 | The plain event stream that stays at `main` |

Workers serve all instruments at once, so they have no finishing time of their own. The stage `processed` stands for them.

| An image of `survey`, first run | Median | Slowest 1% | Median of the 1% with the longest latency |
| --- | --- | --- | --- |
| Declared | 0.43 | 1.3 | 1.2 |
| Stored at `summit`; at `base` | 0.89; 0.95 | 1.8; 1.9 | 1.3; 1.4 |
| Sealed | 1.13 | 2.5 | 1.7 |
| Processed at `base`; at `main` | 1.27; 1.77 | 6.6; 16.3 | 3.3; 3.2 |
| Reported to the camera as held; as saved | 2.7; 3.4 | 8.1; 15.2 | 5.0; 6.4 |
| Committed at `base`; at `main` | 6.2; 6.6 | 22.1; 26.0 | 9.6; 21.9 |
| At the last subscriber | 12.7 | 31.0 | 31.1 |

The slowest images had their files at every site within 2 s. They waited for the commit and for the delivery. The ledgers' stages are a sample of one image in 16.

| Role, first run | Computing | Sending and receiving | Files | Other kernel | Could run | On disk | Waiting | Busiest process, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ledgers | 6.7 | 0.09 | 0.24 | 0.37 | 65 to 90% | 2 to 4% | 6 to 33% | 0.86, at `summit` |
| Relays | 5.2 | 0.32 | 0.37 | 1.03 | 53 to 67% | 1% | 32 to 46% | 0.60 |
| Gateways | 4.3 | 0.22 | 0.03 | 0.18 | 49 to 62% | 0 | 38 to 51% | 0.47 |
| Subscribers | 1.55 | 0.08 | 0.01 | 0.06 | 68% | 0 | 32% | 0.44 |
| Workers | 1.07 | 0.01 | 0.01 | 0.05 | 4% | 0 | 96% | 0.07 |
| Cameras | 0.54 | 0.03 | 0.04 | 0.12 | 14% | 1% | 85% | 0.11 |

That is 24 cores with the emulator and the runner. The means include the drain, so the busiest ledger was probably saturated while images arrived.

**The limit is about 1.4 cores, and 0.3 s for a small image.** The bytes take 0.08 cores at the rates above, 34 files a second at four sites 0.06 (0.44 ms each), 11,200 deliveries a second 0.16
(14 µs each), and the pipeline the measured 1.1. An image crosses the ocean once, and its commit twice more. The mosaic also needs 0.52 s on the link.

**With the burst, the throughput collapses** (K505). One run read out 3,794 images in 100 s. From 190 s to 420 s, when we stopped it, it published 6.3 a second, a third of its rate without the burst, and
the cameras learned of 1.5 saved images a second. It then had 3,623 batches and 2,080 saved images, and had used 22 cores on average. It has no table, and its answers were not checked.

## The three largest items

1. The ledgers' and relays' work for each small image: 14 cores at 22 images a second, which grows with a backlog.
2. The gateways' work for each batch: 4.7 cores for 500 subscribers, 30 times the limit, and half of the median latency.
3. For 6 GB, the workers and the relays: 160 and 147 core-seconds, against limits of 22 and 20.

## The bugs that these runs found

The collapse is [K505](../bugs/storage/k505-saving-collapses.md), whose entry also has a run after the work on speed. The latency of the shortest deadline is
[K506](../bugs/delivery/k506-short-deadlines-served-last.md), and the wrong `late` flags are [K507](../bugs/delivery/k507-late-flags-under-overload.md).

## Decisions about the instruments

- **The arrays share references,** one for each frame size, and repeat 11 frames. Caches of references therefore hit more often than with 1,248 real cameras. Their readouts are evenly spaced.
- **An array's image needs 95% completeness, not 99%.** The first run failed on a frame with 3 of 144 changes missed. The pipeline misses 0.5% of the mosaic's, so a small frame does that by chance about once
  in 25 times. The arrays' frames together miss 10 of about 1,550. We kept the frames, and instead require identical detections from every image of one frame, which also notices a single lost alert.
- **P4 is judged for each array.** Pooled, all 24 images of the mosaic could be late within the 1% that it allows.
- **The cameras run in child processes.** An image cost the client 31 ms, so a burst would have delayed the subscribers that time it.
- **`image_cost.py` times a closed loop from its first readout to its last image.** Images complete in groups, and with a latency of 12 s a window of 15 s gave 3.0 a second for a run whose mean was higher.
- **A wrong guess.** No process of the 6 GB run used a whole core, so we first read it as waiting. The sum showed that the machine was 87% busy.

## After the work on speed

Commit 3cb0ea36 on the same kind of machine, **one run** each. [Benchmarks](../../docs/benchmarks.md) has the methods and targets.

### 6 GB: no gain

Every check passed, and `base` published. The RAM disk's memory had been written once beforehand. Cells are seconds after readout until all units had finished.

| Phase | b04a3367, three runs | 3cb0ea36 |
| --- | --- | --- |
| Stored at `summit` | 10.6 (10.5 to 12.0) | 11.2 |
| Stored at `base` | 11.2 (11.2 to 17.6) | 12.0 |
| Saved | 11.7 (11.6 to 13.5) | 12.3 |
| Processed at `base` | 14.2 (13.1 to 15.5) | 12.9 |
| Committed at `base` | 14.3 (13.2 to 15.6) | 13.2 |
| Delivered to 5,003 subscribers | **15.4 (14.2 to 17.2)** | **14.5** |
| Stored at `main` | 15.7 (14.5 to 34.1) | 14.9 |
| Processed at `main` | 15.7 (14.6 to 17.5) | 14.5 |
| Stored at `archive` | 17.7 (17.6 to 34.4) | 17.9 |

| Core-seconds until 90% of the subscribers had the batch | b04a3367 | 3cb0ea36 | Limit | Times the limit |
| --- | --- | --- | --- | --- |
| Workers | 160 | 178 | 22 | 8 |
| Relays | 147 | 149 | 20 | 7 |
| Link emulator | 35 | 36 | | |
| Ledgers | 26 | 13 | | |
| Subscribers | 21 | 13 | | |
| Camera | 12 | 12 | 3.7 | 3 |
| Gateways | 17 | 11 | 0.4 | 28 |

The latency lies within the old range, at five times the limit. Processing now ends 0.9 s after the last file reaches `base`, where it took 3.0 s, but the upload ends no earlier.
The machine is full (29 of 32 cores), and 5 to 13 threads of each site's relays waited for a core, so the workers' and relays' CPU time stands in the way. The relays' time in file code rose from
1.45 to 2.7 cores. The workers' rise may come from preparing references after the declaration; we did not compare with `reference_cache_gb = 0`. The scenario's camera announces no field.

### Link faults

Three alternating runs each. Cells are the slowest image of each kind, in seconds.

| Links | 4434a9d | 3bfa352d |
| --- | --- | --- |
| Healthy | 2.47, 2.11, 2.01 | 1.73, 1.72, 1.74 |
| Primary cut mid-image | 2.17, 2.20, 2.18 | 2.03, 2.12, 1.97 |
| Backup only | 1.87, 1.84, 1.91 | 1.59, 1.62, 1.66 |
| Ocean cut mid-image | 2.49, 2.41, 2.58 | 1.75, 1.73, 1.77 |
| A route through `archive` | 2.06, 2.01, 2.17 | 1.81, 1.84, 1.92 |
| The other five images | 2.18, 2.10, 2.14 | 1.74, 1.65, 1.75 |

The limit is about 1.2 s. A typical healthy image is held after 0.5 s (0.65 before), reaches its first subscriber after 1.3 s (1.5) and its last after 1.6 s (1.9).
The p99 is now the first cut of the primary, which did not improve (1.98, 1.97 and 2.04 s before): its first subscriber has the batch after 0.95 s, and its last 1.1 s later.
Two figures of the report became worse, and we have not looked for the cause. `goodput_mbps` is 161, 57 and 68 (554, 554 and 79 before), and `duplicate_bytes` 9.5 to 13.5 MB (6.3 to 9.2).
That is [K560](../bugs/storage/k560-backlog-under-a-steady-stream.md), which has since been explained and fixed. An independent tester also saw the backlog of `main` stay at about 750 images for two minutes after an outage of 25 s, under 22 images a second on links of 100 Mb/s. Its six cores
were nearly saturated, and its control did not finish.

One later run at 92fe2a14 had a healthy p50 of 1.54 s and a p99 of 2.10 s. No change had aimed at them. The first cut of the primary took 1.55 s, so its 2.0 s above did not recur.

| Seconds after readout | Last file at `summit` | At `base` | Processed at `main` | Committed at `base`; at `main` | Last subscriber |
| --- | --- | --- | --- | --- | --- |
| Healthy, image 3 | 0.41 | 0.72 | 1.13 | 1.25; 1.33 | 1.54 |
| Its limit, by estimate | | 0.58 | 0.81 to 0.96 | +0.075; +0.15 | |
| Primary cut, image 4 | 0.45 | 0.67 | | 0.88; 1.33 | 1.55 |
| Backup only, image 7 | 0.45 | 0.67 | | 0.72; 1.42 | 1.61 |
| Primary and backup cut, image 15 | 0.43 | 0.65 | | 0.91; 1.97 | 2.10 |

A healthy image loses 0.14 s on the first hop and 0.03 to 0.18 s more on the ocean, where TCP needs one or two round trips to repair the last chunks. The fan-out takes 0.25 s. The target of 1.3 s needs nearly all of both losses.
After a failover the last subscriber is the event stream that stays at `main`. It waits for a batch of 420 kB to cross 10 Mb/s: 0.42 s without loss, 0.55 s in a trace of an empty link, 0.7 to 0.8 s behind
a backlog's chunks, and 0.85 to 1.06 s through `archive`. With the stall of 0.35 s before it, a p99 of 1.5 s needs a smaller batch, or one that leaves `base` before the failover. Neither was built.

### Small images and fan-out

| Measure | Result | Distance to the target | What stands in the way |
| --- | --- | --- | --- |
| Single-file images on five cores | 65 a second | 2.8 times | CPU time. During the burst and the drain, an image took 55 core-ms: ledgers 25, relays 21, gateways 6, workers 3. |
| Images of 189 files | 1.66 a second | 3 times | 2.4 core-seconds an image: relays 1.28, ledgers 0.63, workers 0.43, gateways 0.10 |
| Thirty idle nodes | 0.56 cores | 1.1 times | Relays 0.35, ledgers 0.16 |
| 50,000 subscribers, Zipf | 12.7, 14.6, 10.0, 9.6 and 9.5 core-seconds | 3.3 times | About 3.7 of them are the idle streams' 2.16 cores during the delivery. |
| Small batches to 30,000 subscribers | 50,078 deliveries a core-second | 2 times | The load needs 13 cores at that rate, and the gateway had 12 workers. |

To save time, `capacity`, `capacity --file-count 189` and `idle` ran concurrently on separate cores. That was a mistake: `capacity` gave 41 images a second, where the same loop alone gave 65.
The second and third rows are therefore probably pessimistic.

`fanout.py distinct` with 50,000 subscribers reached our timeout of 110 s, after 95 s of connecting and one batch of 33.8 core-seconds. The host withheld 1,443 core-seconds meanwhile, so the run is invalid.
The reconnection storm with 30,000 subscribers, 5,000 watch lists, `verify` of 5,600 images and 10,000 small files against rsync were not measured.

## Release 0.7.0

`polaris scenario run link-faults --network netns --json` alternated between release 0.6.0 and 2b940182 on the idle machine, without a warm-up. Every check passed, and the host withheld 1 to 27 core-seconds of a run.
The first six rows give the slowest image of each kind, in seconds. The last column is from another instance of the machine, on which 0.6.0 had a healthy p50 of 1.99, 1.91 and 1.90 s and a p99 of 2.49, 2.41 and 2.58 s.

| Links (images) | 4434a9d | 2b940182 | 3bfa352d |
| --- | --- | --- | --- |
| Healthy (0 to 3) | 2.59, 2.20, 1.93 | 1.83, 1.82, 1.88 | 1.73, 1.72, 1.74 |
| Primary cut mid-image (4, 5) | 2.27, 2.22, 2.06 | 2.00, 1.97, 1.81 | 2.03, 2.12, 1.97 |
| Backup only (6, 7) | 1.94, 1.75, 1.61 | 1.95, **2.46**, 1.80 | 1.59, 1.62, 1.66 |
| Ocean cut mid-image (9, 12) | 2.60, 2.41, 2.34 | **2.35**, 2.44, 1.60 | 1.75, 1.73, 1.77 |
| A route through `archive` (15, 16) | 2.22, 2.05, 1.90 | 2.17, 2.06, **2.16** | 1.81, 1.84, 1.92 |
| The other five images | 2.45, 2.08, 2.26 | 2.10, 2.09, 1.68 | 1.74, 1.65, 1.75 |
| p50 of the healthy images | 2.03, 2.12, 1.85 | 1.60, 1.67, 1.71 | 1.54, 1.63, 1.58 |
| p50 of all images | 2.20, 1.98, 1.89 | 1.83, 1.85, 1.71 | 1.59, 1.63, 1.65 |
| p99 (the maximum) | 2.60, 2.41, 2.34 | 2.35, 2.46, 2.16 | 2.03, 2.12, 1.97 |
| Core-seconds | 1,439, 1,322, 1,240 | 1,012, 1,101, 988 | 896, 957, 925 |
| `goodput_mbps` | 497, 76, 62 | 264, 287, 344 | 161, 57, 68 |
| `duplicate_bytes`, MB | 7.0, 8.6, 3.8 | 9.6, 8.1, 11.3 | 9.5 to 13.5 |
| `resent_bytes`, MB | 0, 0, 0 | 0.57, 0.44, 0.82 | |

**The release is slower than 3bfa352d was,** while the p99 of 0.6.0 is the same on both instances. The two commits did not run side by side, and we have not looked for the cause.
On the backup and through `archive`, it is also slower than 0.6.0 in five of six pairs. There its first subscriber has the batch about as early as in 0.6.0, after 0.8 to 1.05 s, so the time is lost between the first and the last subscriber.

On another instance, the baseline (1660c29, installed with the release's `requirements.lock` as constraints) alternated with 2b940182 on the baseline's scenario file, to which the release added `ledgers_per_site = 3`.
The p99 was 4.80, 6.10 and 4.85 s against 2.05, 2.10 and 1.83 s, and the p50 2.53, 2.64 and 2.76 s against 1.73, 1.69 and 1.61 s. Every check passed. The release used about a third more CPU time.
The CPU time of its third run is unknown, because these cases of `fanout.py` followed in the same timed command, one after another and once each. The host withheld 43 core-seconds of that command.

| Case at 2b940182 | Gateway core-seconds of each batch | Seconds to the last subscriber | Earlier result |
| --- | --- | --- | --- |
| `standard --subscribers 50000 --workers 10 --load-processes 16 --images 3` | 15.55, 6.90, 6.56; idle 0.43 cores | 2.82, 0.98, 0.92 | 7.1; 0.9 s; idle 0.39 (b35af881) |
| `distinct`, with the same arguments | 27.73, 19.02, 19.20; idle 0.45 cores | 3.01, 2.12, 2.04 | 19.9; 2.1 s; idle 0.36 (b35af881) |
| `unfiltered --nats --workers 4 --images 3` | 1.91, 2.28, 2.09; nats-server 3.80, 3.18, 3.13 | 1.01, 0.66, 0.68; nats-server 1.54, 1.05, 0.77 | 2.6, 0.66 times nats-server's (94ec8f94) |
| `standard --nats --workers 4 --images 3` | 0.74, 0.89, 0.77; nats-server 0.79, 0.84, 0.78 | 0.31, 0.27, 0.28; nats-server 0.25, 0.17, 0.18 | 1.0, 1.17 times (94ec8f94) |
| `small --subscribers 30000 --workers 12 --load-processes 18` | 64,008 deliveries a core-second | p50 1.09, p99 2.11; p99 of all deliveries 1.26 | 69,000; p99 0.8 s (0200f1a6) |

The idle cost now misses its target of 0.4 cores, and `small` is slower. These are single runs on different instances, and the earlier numbers of load processes are not recorded. `watchlists.py field` was not run again.

The first requests of `search.py` were timed three times at 7b2fd402 on a busy machine. The first light curve took 0.39 to 0.45 s (90 million alerts, `--idle-s 5`).
The first history took 0.10 to 0.14 s (30 million, `--idle-s 10`), or 0.7 to 1.3 s if its stream had opened only 2 s before.

## Earlier benchmark figures

"This release" means 0.5.0, and the first table is from 9a88eee. The targets are those of that time.

### Alert latency under link faults

`polaris scenario run link-faults --network netns` sends 17 images of 60 MB and 10,000 alerts, 7 s apart, to 5,000 subscribers. This release,
with three ledgers a site, alternated with release 0.4.0 (b6d7635), with one, on the idle machine without a warm-up. Every check passed.
The first six rows give the slowest image of each kind in each of three runs, in seconds.

| Links | Release 0.4.0 | This release | Its publishing site | Target |
| --- | --- | --- | --- | --- |
| Healthy (the first four images) | 2.18, 1.94, 1.80 | 1.92, 1.81, 1.90 | `main` | |
| Primary cut mid-image | 2.62, 2.48, 2.45 | 1.87, 2.02, 2.02 | `base` for four of six images | |
| Backup only | 2.07, 2.10, 1.93 | 1.77, 1.94, 1.79 | `base` | |
| Ocean cut mid-image | 2.55, 2.36, 2.32 | 1.84, 2.48, 1.99 | `base` for three of six images | |
| Primary and backup cut, with a route through `archive` | 2.42, 2.23, 2.03 | 1.91, 1.95, 1.96 | `base` | |
| The other five images, during and after outages | 1.95, 2.10, 2.00 | 2.11, 2.13, 2.00 | `main` for nine of 15 images | |
| **p50 of the healthy images** | 1.78, 1.89, 1.71 | **1.88, 1.77, 1.69** | `main` | 1.3, **missed** |
| p50 of all images | 1.93, 2.00, 1.80 | 1.84, 1.82, 1.79 | | |
| **p99 (the maximum)** | 2.62, 2.48, 2.45 | **2.11, 2.48, 2.02** | `main`, `main`, `base` | 2.0, **missed** |
| Core-seconds of the whole run | 883, 850, 790 | 1,060, 1,097, 1,042 | | |

No link fault added more than 0.71 s to its run's healthy p50. The three ledgers included, this release takes 25% more CPU time than release 0.4.0.
Of a healthy image's latency, the camera's upload takes 0.6 to 0.7 s, the ocean 0.4 to 0.8 s, and the fan-out about 0.4 s.

The baseline, version 0.1.0 (1660c29), has a shorter `link-faults`: nine images, without the load of 5,000 subscribers. Commit e0f184a ran that
scenario file with three ledgers a site, alternating with the baseline in the same way. Every check passed.

| Seconds | Baseline | This release | Its publishing site |
| --- | --- | --- | --- |
| p50 | 2.49, 2.18, 2.39 | 1.65, 1.58, 1.71 | `base` for six of nine images, as in the baseline |
| **p99 (the maximum)** | 4.87, 4.52, 4.95 | **1.96, 2.41, 2.02** | `main`, `base`, `base` |

### The cost of release 0.6.0

The same `link-faults` scenario ran alternately at release 0.5.0 (a69b347) and at 03be329, on another idle 32-core machine. Every check passed.
The host withheld under 1% of the CPU time. The median p50 is 6% higher and the median CPU time 5% higher, and both lie above the range of 0.5.0.

| Measure | Release 0.5.0 | 03be329 |
| --- | --- | --- |
| p50, s | 1.87, 1.83, 1.79 | 2.08, 1.86, 1.94 |
| p99 (the maximum), s; target 2.0, **missed** | 2.48, 2.19, 2.28 | 3.19, 2.44, 2.44 |
| Core-seconds of the whole run | 1,266, 1,139, 1,222 | 1,335, 1,243, 1,282 |
