# Worker processes, threads or several relays

The product has threads in each relay (design B below), and runs [several relays on a host](#several-relays-a-host). The first sections compare
the designs of release 0.4.0, whose targets were CPU time. The later ones choose by wall time.

Release 0.3.0 passed every byte through one event loop in 16 kB TLS records, and then to a store process. Two replacements were built.

- **A.** Share-nothing worker processes. Each owns its TLS streams and its files, and the event loop only decides.
- **B.** Threads in the relay's process, with one AES-GCM call for each chunk ([encrypted-streams.md](encrypted-streams.md)).

B is in the product. A was added in commit `ac6b75f`, and its last version is `benchmarks/designs/` in commit `d517b1b`.
**B needs less CPU, but A finished sooner in every run.** CPU figures are core-seconds per GB.

## Method

One coordinator drives either design through a source, a forwarder and a receiver on loopback. It keeps 256 MiB in flight, and releases a chunk
on a custody signal, which follows verification and sync. Both designs use the product's certificates, frames and `FileStore`, and eight
streams a hop. A has eight workers a node, and a decoder that aligns payloads for direct I/O. Neither has retries, priorities, rate control or a
ledger. The designs alternate, each run starts with an unmeasured frame, and every copy is compared with its source.

```sh
PYTHONPATH=benchmarks python benchmarks/designs/compare.py tls:8 gcm:0 --directory /dev/shm
```

All runs are on a RAM disk of a virtual machine with 32 cores. Memory is the forwarder's anonymous memory, with its workers'.

| Frame and machine | Design | Forwarding | Receiving | Wall time, s | Peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| 6 GB of 32 MB files, `ac6b75f`, load average 34 | A | 4.35, 3.80, 4.26 | 2.90, 2.59, 2.84 | 4.3, 7.9, 3.8 | 0.42 to 0.50 |
| | B | 2.23, 3.25, 3.25 | 1.50, 2.01, 2.08 | 17.9, 10.2, 8.8 | 0.91 to 0.98 |
| 1.3 GB of 32 MB files, `d517b1b`, load average 38 | A | 4.11, 4.06, 4.41 | 3.03, 2.82, 2.88 | 1.80, 0.97, 0.70 | 0.38 to 0.42 |
| | B | 3.47, 3.32, 3.39 | 2.26, 2.11, 2.14 | 2.17, 1.71, 1.17 | 0.83 to 0.85 |
| 60 MB of 320 kB files, `cbb9d24`, idle machine | A | 14.3, 10.4, 10.7 | 10.1, 8.0, 8.1 | 0.47, 0.13, 0.14 | 0.24 |
| | B | 12.0, 9.6, 10.9 | 8.1, 6.3, 7.5 | 0.91, 0.49, 0.58 | 0.04 |
| | Workers with AES-GCM | 12.5, 12.4, 13.7 | 8.3, 7.3, 8.0 | 0.25, 0.16, 0.20 | 0.24 |

An idle node takes 0.19 GB with A and 0.02 GB with B. The 6 GB runs precede two changes to the store's threads.

## Why B stays

- For large files it needs a fifth to a quarter less CPU at both kinds of hop. The targets for a hop are CPU targets, and on a processing site those
  cores are the pipeline's.
- The product's B has everything that this A lacks. A worker would need its own share of the streams' priorities and pacing, of the disk's space
  accounting and index, and of failure handling. Its files must also reach the same worker at every node, or cross between processes.
- B hands pixels to the next hop and to the pipeline from one process's memory.

## What B costs

One interpreter lock limits a relay's rate. For small files, B's forwarder used about one core throughout (0.6 core-seconds in 0.5 to 0.6 s), and was four
times slower than A. Workers with AES-GCM were almost as fast as A, so the processes make the difference, not the cipher. A link of 1 Gb/s needs
0.5 s for that frame anyway, but a faster one would show the limit. For large files B took 1.2 to 1.8 times as long as A with the later store. Those runs were on a
loaded machine, where A's 64 writing threads also get a larger share of the cores than B's 8, so the cause is not established.
Several relays on one host are share-nothing processes already, and are the first thing to try where one relay's rate is the limit.

## The product's hop

`benchmarks/hop.py` at `cbb9d24`: 1.5 GB of 32 MB files, ext4, loopback, an idle machine with 32 cores, two alternating rounds. A third round, the first on that
machine, exceeded its time limit of 100 s and printed nothing. The probe is a plain Python loop that only decrypts, hashes, writes, syncs, encrypts and sends.

| Mover | Ingesting | Forwarding | Receiving | Wall time, s |
| --- | --- | --- | --- | --- |
| This release | 2.93, 2.66 | 3.23, 2.85 | 2.30, 1.95 | 3.0, 2.7 (three hops) |
| 0.3.0 | 5.69, 5.27 | 5.39, 5.02 | 3.63, 3.40 | 5.1, 4.8 (three hops) |
| MinIO, 16 parallel PUTs over TLS | | | 3.96, 3.96 | 0.9, 1.0 (one hop) |
| Probe | | 2.11, 2.38 | 1.36, 1.52 | |

Forwarding costs 1.53 and 1.20 times the probe's, against a target of 1.75. Receiving costs 0.58 and 0.49 of MinIO's, against a target of 0.5.
Release 0.3.0 had been measured at 10 to 22 for forwarding, in clusters of four sites with emulated links. Here it costs 5.2, so the gain under equal
conditions is a factor of 1.7, not 5.

## Mistakes

The comparison of the copies first ran in eight threads, whose 8 kB reads spent minutes passing the interpreter lock. That is the likely reason for the timeouts of
the 6 GB runs on the idle machine, so the designs have no idle-machine figures for large files, and none on a disk.

## Why ingest slowed down beside forwarding

6 GB reached the summit in 5 s alone, and in 10 to 15 s in a working cluster. `benchmarks/science_frames.py` times frames through all four sites
with the CPU time of each kind of process. These runs have 96 detectors (3.05 GB), emulated links with MTU 9000 and a touched RAM disk, on an idle
machine with 32 cores. Each row is one cluster. Times are seconds from readout, and CPU is core-seconds.

| Commit | Relays a site | Summit | Base | Main | Batch | CPU: machine | Client | Summit | Base | Main | Archive | Workers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b6d7635 | 2 | 4.2, 4.8 | 4.9, 5.6 | 11.1, 11.0 | 9.4, 9.7 | 190 | 8.2 | 15 | 27 | 30 | 20 | 60 |
| The same data path | 4 | 5.9, 6.8 | 6.4, 7.1 | 7.6, 8.4 | 9.0, 9.7 | 225 | 7.6 | 17 | 28 | 37 | 27 | 73 |
| The same data path | 8 | 7.4, 7.5 | 7.9, 7.8 | 8.7, 8.9 | 9.5, 9.4 | 239 | 6.7 | 22 | 38 | 41 | 31 | 64 |
| Upload batches and larger chunks | 2 | 4.1 | 4.7 | 6.3 | 7.1 | 156 | 5.5 | 13 | 17 | 19 | 13 | 62 |
| The same | 4 | 4.0 | 4.4 | 5.4 | 7.1 | 179 | 6.0 | 15 | 20 | 21 | 16 | 69 |

The machine's host withheld 106 to 192 core-seconds during each of the first three runs, and 2 to 5 during the others, so the gain is overstated.

The first guess was the summit relay's interpreter lock, and it was wrong: more relays made ingest *slower*. Ingest competes for cores. With
eight relays the machine was busy on 26 of its 32 cores until the archive had the frame. The idle cores of the earlier measurement were an
average that included the long tail to `main`, in which two relays' interpreter locks were the limit. Linux also schedules each session as one
*autogroup*. Every node of a local cluster has its own session, so the camera gets one share among twenty, and the niceness of a worker counts only
against its own relay.

`perf` showed where a relay's time went: 31 to 40% in the interpreter, about 15% in the wake-ups that pass its lock, and under a third in
copies, AES and hashes. Nearly all of the first two is a cost per chunk, of about 1 ms at each end. A chunk was 0.1 s of one stream, and a stream on
a 150 ms link carries 6.5 MB/s at most, so ocean chunks averaged 630 kB on a link of any speed. They now last up to 0.4 s on a fast channel
(2.1 MB on average), and end at multiples of a power of two, so that the next hop need not join two buffers. `SO_RCVLOWAT` was considered, to save
wake-ups in `recv`, but those were under 1% of the samples.

## Several relays a host

Goodput of 6 GB over 10 Gb/s at 150 ms and 1% loss, in Gb/s, overall and (sustained). Each figure is one run on an idle machine with a RAM disk.

| Chunks | One relay | Four relays |
| --- | --- | --- |
| 0.1 s of a stream (b6d7635, measured earlier on another machine) | 3.9 (4.0) | 6.5 (8.8) |
| Up to 0.4 s | 4.6 (7.0) | 6.3 (9.5) |

The two designs that scale with a host's cores are worker processes (`d517b1b`) and several relays (in the product since `96adb7a`). Worker processes were **not
measured again**, and were never built into a whole relay, so the choice is not a side-by-side result. Four relays already fill the link, and
they cost 15% more CPU than two for a frame that reached `main` 0.9 s sooner. Workers could at best save that 15%, for a second implementation of
priorities, space and failure handling. Eight relays were no faster than four. `polaris init` cannot see its hosts' cores, so it gives a site at
least four relays. Their cost is a memory budget each, and a channel to every relay of the next site.

The machine as a whole stays limited by CPU: 163 core-seconds for 3.05 GB, of which the pipelines take 62 and the relays 69. What remains in a
relay's profile is spread thinly: no function of the product holds the interpreter lock for more than 8% of the samples.

| Also tried | Outcome |
| --- | --- |
| Huge pages for the pooled buffers | Undecided, because its one run failed in the benchmark's own check. Zeroing them took 8% of one profile, since the pool remaps 100 to 200 MB an image. Not kept. |
| A window of 0.03 s instead of 0.15 s on short links, so that small files finish in order | Undecided: the machine was too loaded. It may regain what upload bursts cost ([ingest-client.md](ingest-client.md)). Not kept. |

## Small files

10,000 files of 10 kB at 1 Gb/s moved at 99 Mb/s overall with two relays. Alone, a relay stored such a file in 204 microseconds and read it in 64, so most of
its 1.5 ms was the frame, the task and the passing of the interpreter lock. Fewer index look-ups and `Path` objects brought the store to 136 and 21.
With up to 64 files in a frame as well, two relays reach 114 Mb/s (180 sustained), and four 150 (280). The two changes were not timed separately on an idle
machine. The target of 440 allows 1.8 s, and reconnecting and requesting the first file take 1.5 s.

## Deferring the archive's copy of a fresh image

The guess was that forwarding from `main` to the archive takes cores from the pipeline. A variant deferred it until the image had its batch, while the
event loop lagged by over 5 ms. `science_frames.py --subscribers 100 --repeats 3 --interval-s 1` ran alternately with 2f900bc, with 60 MB frames on a
RAM disk and 10 reserved cores of a loaded machine. Each figure is the median of three frames, in seconds. A third pair exceeded the time limit of the series.

| Variant | Summit | Base | Main | Archive | Last subscriber |
| --- | --- | --- | --- | --- | --- |
| 2f900bc | 0.28, 0.27 | 0.69, 0.66 | 1.09, 1.09 | 1.60, 1.51 | 1.38, 1.39 |
| With the deferral | 0.22, 0.29 | 0.63, 0.69 | 1.13, 1.17 | 2.22, 2.58 | 1.38, 1.42 |

The alerts came no sooner, and the archive's copy came 0.6 to 1.1 s later. It was not kept. This series had no 6 GB frames.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`science_frames.py` sends science frames through all four sites on the idle machine, and subtracts them at `base` and `main`. The table gives
the seconds from readout to the last file at each site and to the batch at one subscriber, at ~497437d. The releases ran on different machines of
that kind, not alternately.

| Frame | Release, relays a site | `summit` | `base` | `main` | Batch | Core-seconds of the machine |
| --- | --- | --- | --- | --- | --- | --- |
| 60 MB; each figure is the median of three frames | This release, 2 | 0.49, 0.43, 0.42 | 0.81, 0.75, 0.75 | 1.27, 1.12, 1.18 | 1.62, 1.43, 1.50 | 14 to 15 |
| | 0.4.0, 2 | 0.72 | 0.77 | 1.22 | 1.45 | 12 |
| 3.05 GB (`--profile full --detector-count 96 --mtu 9000`), touched RAM disk; each figure is one frame | This release, 4 | 4.2 | 4.6 | 5.5 | 5.9 | 163 |
| | 0.4.0, 2, on a machine whose host withheld 12% of the CPU time | 4.2, 4.8 | 4.9, 5.6 | 11.1, 11.0 | 9.4, 9.7 | 190 |

The link of 1 Gb/s limits the 60 MB frame. Processor time limits the large one: a whole 6 GB frame needs about 320 core-seconds, or 10 s of all 32
cores. The targets for 6 GB on one machine (6 s to saved, 8 s to `main` and 9 s to the last subscriber) are therefore **missed**. Per GB, the camera
takes 1.8 core-seconds, the relays of `summit` 4.7, those of `base` 6.3, `main` 6.4 and `archive` 5.0, and the pipelines of both sites 20.

`summit_failure.py` kills or pauses a summit host, with its relay and ledger, 0.08 to 0.45 s after the readout of a 60 MB frame. In one run with three
hosts a site, healthy images took 1.45 to 1.55 s to a subscriber, four with a killed host 1.44 to 1.63 s, and four with a paused one 1.75 to 2.10 s.
