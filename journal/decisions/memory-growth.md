# Memory growth through a night

Most of the mechanisms below were removed in 0.4. See [storage-path.md](storage-path.md).

A node's PSS, with its children, may grow by 10% or 16 MiB between the first and the last hundred images of a
[night](whole-night.md). Relays grew by 140 to 330 MiB in the first night. After a [first round](#the-first-round) of fixes they
still grew by 47 to 68 MiB at main, 26 to 37 at the archive and up to 27 at the summit. This entry covers relays and gateway
workers; [ledger-memory.md](ledger-memory.md) covers ledgers.

We found no leak per image. We found caches that fill slowly, and peaks that stay resident.

## Method

A local soak gives one relay per site the load that it has in the night: 47 files of 320 kB every 1.15 s, for 380 images.
The ocean link (1.5 Gb/s, 150 ms, 1% loss, MTU 9000) is down for 8 s, runs at 40 Mb/s for 100 s, and is down for 50 s. The
backlog of 130 images starts to drain at 286 s, and the last hundred images are 322 to 437 s. The cluster had 5 cores of a busy
host, a RAM disk and three workers per processing relay. A thread in each process sampled `mallinfo2`, pymalloc's statistics,
`smaps` and the length of every container. Each variant ran once. The soak kills no node and has no sibling relays.

## Where the growth was

MiB at 12ba23a, and in parentheses at ca00511:

| Memory | Summit | Base | Main | Archive |
| --- | --- | --- | --- | --- |
| Relay: Python arenas | 1 (1) | 13 (7) | 12 (10) | 12 (3) |
| Relay: resident heap | 0.8 (0.1) | 5.9 (2.4) | 10.6 (4.1) | 2.7 (0.6) |
| Store process | 2.6 (1.4) | 7.7 (1.9) | 9.1 (2.6) | 7.3 (2.3) |
| Workers, shared memory and rounding (the remainder) | 0 (0) | 9 (11) | 1 (2) | 0 (0) |
| **Growth of PSS** | **4.0 (2.4)** | **35.4 (22.3)** | **32.8 (18.6)** | **22.3 (6.0)** |
| PSS of the first hundred images | 86 (80) | 287 (225) | 287 (225) | 145 (72) |

## Causes and changes

| Cause | Change | Gain |
| --- | --- | --- |
| The forwarding cache always held 64 MiB, also at the archive, so the heap spanned about 90 MiB | Cache a chunk only if a peer has data pending. Remove a block when it is read, or after 1 s. | 62 MiB less allocated at every relay but the summit's |
| Each of 36 store threads referenced its last request and result | Each call has its own stack frame | 2.4 MiB at the summit |
| Freed pages stayed for up to 30 s, and shared memory for 45 s | 2 s for both | With the two above, main's heap grew by 5.7 MiB, not 10.6. Not isolated. |
| glibc's cache of free blocks in each store thread fills over hundreds of images, and each block pins a page. `mallinfo2` counts the blocks as allocated, so it looks like a leak. | `glibc.malloc.tcache_count=0` in the store process | A store driven alone grew by 1.3 MiB from image 50 to 700, not 3.0 |
| SQLite's page cache of 2 MiB | 128 KiB | None in that driver, with 256 KiB. With the previous row, stores in the soak grew by 2 to 3 MiB, not 6 to 8. |
| A queued push had its own copy of every key and name. One live object keeps an arena of 1 MiB, so the peak stays. | Intern the common values | 1,950 to 700 bytes a push. Base's arenas grew by 6, not 13. |
| The archive kept a push for each backlog file for 60 s | Only for fresh files | With interning, its arenas grew by 4, not 12 |
| After an outage, main decodes requests for every pending image at once: 27,000 live file keys | Intern tasks and manifests too | Main ended at 35 arenas, not 38 to 44, and started at 27, not 29 |
| A backlog older than the first sendable file bypassed the query window | The window applies within an urgency | About 2,100 queried files at the receiver. An overloaded run had reached 10,455. |
| A worker's first job adds about 9 MiB. In one night, workers that only a peak needed added 39 MiB to a relay. | Fork such a worker again | Seen as drops of 9 to 13 MiB. The soak needs all three workers, so its totals do not show the gain. |

Growth of PSS in MiB. The later commits also contain changes to the transport.

| Commit | Summit | Base | Main | Archive | Drain, about | Median to commit at main, first hundred |
| --- | --- | --- | --- | --- | --- | --- |
| 12ba23a | 4.0 | 35.4 | 32.8 | 22.3 | 50 s | 1.08 s |
| 3a2f2fa: cache, trimming, pushes, workers | 5.6 | 27.9 | 27.8 | 12.2 | 45 s | 1.10 s |
| 9c6a160 and the SQLite limit: thread caches, query window | 1.2 | 32.9 | 36.5 | 11.9 | 105 s | 1.00 s |
| The same with `PYTHONMALLOC=malloc` | 1.7 | 37.6 | 42.2 | 12.5 | Over 150 s | 1.04 s |
| 64b134d | 2.1 | 25.3 | 20.6 | 7.1 | 70 s | 0.89 s |
| 64b134d without the change of the query window | 1.8 | 29.6 | 27.5 | 7.7 | 85 s | 0.84 s |
| ca00511 | 2.4 | 22.3 | 18.6 | 6.0 | 45 s | 0.99 s |
| 4f536fd: interned tasks and manifests | 1.9 | 25.4 | **78.1** | 14.9 | 115 s | 0.92 s |

A drain of over 93 s covers more than half of the last hundred images, so the median then measures the drain. At 4f536fd,
56 MiB of main's growth was allocated heap, which fits chunks in flight. In that run's last 30 s, the anonymous memory of
relay and store had grown by 2.1, 13.7, 17.0 and 5.7 MiB. We did not find why the drain time varies. The host's load did too.

## Cost on real-size files

Old (12ba23a) and new code alternated on 5 cores and a RAM disk, at a host load of 15 to 36.

| Benchmark | Old | New |
| --- | --- | --- |
| `data_path.py --file-count 12 --file-kb 32000 --profile full --relays 1 --mtu 9000 --repeats 3 --interval-s 4`, seconds to main's last file (ca00511) | 4.21, 3.55, 3.36 | 3.79, 3.30, 3.77 |
| `file_store.py --file-count 24 --file-kb 32000 --chunk-kb 1024`, MB/s, median and range of 9 (ca00511) | 808 (612 to 921) | 732 (629 to 918) |
| The same with 96 files, 8 runs (4f536fd) | 943 (732 to 1,092) | 850 (790 to 1,011) |
| Again, in random order | 675 (374 to 833) | 549 (376 to 799) |

These runs suggested that a store alone was 9 to 19% slower, and that the whole path had no cost. In the last series, a 30 s
trim gave 598 MB/s and thread caches 620. The repetition below contradicts both conclusions.

### On reserved cores

New is 95e2620 unless stated. Each series has three runs of each version, on a RAM disk. Cells give the median and range.
Other work on the virtual machine's remaining cores still affects the times, so compare only within a series.

**The store has no measurable regression.** `file_store.py --file-kb 32000 --chunk-kb 1024`, alternating on 8 cores, nine
bursts of each version at a host load of 8 to 11:

| Files | Old, MB/s | New, MB/s | CPU seconds, old and new |
| --- | --- | --- | --- |
| 24 | 883 (732 to 997) | 856 (671 to 1,369) | 3.04, 3.02 |
| 96 | 907 (784 to 1,111) | 1,004 (845 to 1,292) | 12.5, 11.5 |

**The whole path takes 0.1 to 0.3 s longer for a short burst.** With 47 files, one relay's share of a real image, the
difference is within the noise. The command was `data_path.py --file-kb 32000 --profile full --relays 1 --mtu 9000`. For 12
files, a scratch copy also counted page faults, and the versions' clusters ran together and took turns to send an image.
Each run's first image is excluded, because every version faults in its pages then, except with 47 files.

| Series | Version | Images | Last file at base, s | Last file at main, s | Base's page faults, thousands |
| --- | --- | --- | --- | --- | --- |
| 47 files, pause of 10 s, 16 cores, load 17 to 28 | Old | 6 | 4.42 (4.04 to 5.06) | 7.44 (6.58 to 8.24) | |
| | New (ee6495f) | 6 | 4.61 (3.42 to 5.70) | 7.29 (6.08 to 8.62) | |
| 24 files, pause of 12 s, 8 cores, load 7 to 53 | Old | 6 | 4.17 (3.02 to 4.70) | 4.77 (3.59 to 5.73) | |
| | New | 6 | 4.22 (4.05 to 4.54) | 5.53 (4.85 to 6.48) | |
| 12 files every 16 s, 12 cores, load 4 to 15 | Old | 12 | 1.69 (1.31 to 1.94) | 2.56 (1.93 to 2.97) | 16 |
| | New | 12 | 1.98 (1.76 to 2.14) | 2.82 (2.58 to 3.04) | 65 |
| 12 files every 32 s, 16 cores, load 3 to 6 | Old | 9 | 1.57 (1.38 to 2.39) | 2.66 (2.09 to 3.49) | 42 |
| | New | 9 | 1.95 (1.67 to 2.59) | 2.77 (2.34 to 3.69) | 66 |
| | New, no trimming, shared memory kept for 45 s | 9 | 1.64 (1.46 to 1.91) | 2.47 (2.17 to 2.78) | 1 |
| 12 files every 15 s, 16 cores, load 14 to 51 | New | 9 | 2.29 (1.65 to 2.79) | 3.23 (2.63 to 4.13) | 68 |
| | New, trim deferred by up to 8 s while the process is busy | 9 | 2.06 (1.69 to 2.58) | 3.46 (2.68 to 3.95) | 62 |
| | New, shared memory kept for 45 s | 9 | 2.32 (1.65 to 2.78) | 3.22 (2.53 to 4.06) | 55 |

- The 24-file series is the worst, 16% at main. Only the old version had a run before the host's load rose, but the new one
  was also slower in the other two pairs.
- The cost is page faults, and about 90% of them are on the relay's event loop. A fault costs about 2.3 µs in the heap and
  3.7 µs in shared memory. Releasing no memory saves 0.3 s an image, but would bring the growth back.
- With images over 30 s apart, as the camera's are, the old version also trimmed its heap before each image.
- We guessed that trims during a burst, or the release of shared memory, caused most of the cost. Avoiding them removed 9%
  and 20% of base's faults and no measurable time at main, so we committed neither.
- Not tried: transparent huge pages for the heap, which would make faults cheaper and trimming coarser.
- One more series was discarded. It truncated stored files to save space, and the scrubber quarantined them.

## Wrong guesses

- Thread stacks: all 36 together are 0.4 to 0.6 MiB.
- SQLite's cache as the store's main slope. Limiting it alone changed nothing in the store driver.
- The caches of digests, rows and paths. They are full after 22 to 64 images, and the store's live objects then grow by 0.5 MiB.
- The query window as the cause of the slow drains. The drain was no faster without that change.
- A cadence of 0.5 s to shorten the soak. The cluster was then short of CPU, and its backlog did not drain.

## What remains

- Arenas still keep 7 to 10 MiB of the peak at base and main, and a larger backlog leaves more.
- Each of base's workers grew once by about 3 MiB, after some 4,000 jobs. The probable cause is that `pathlib` interns each path
  component: in a process with the pipeline loaded, the table of interned strings is reallocated (3.7 MiB) after 29,531
  insertions.

## Options not taken

| Option | Why not |
| --- | --- |
| `PYTHONMALLOC=malloc` for relays, so that trimming reaches Python's objects | 5 to 13% more CPU time, and no less growth in either round |
| Rotating jobs over all workers | It would hide the growth by using every worker's memory from the start |
| Replacing a worker after a fixed idle time | After each pause of the camera, every worker would load its plug-in again |
| Only a time limit on the forwarding cache | Its size would follow the rate, which is highest in a catch-up. Not measured. |
| glibc's default thresholds | Each chunk buffer would fault in its pages again |
| A smaller `UrgencyTracker` | Two entries an image |
| Shorter stage timelines | About 1 kB an image, and `polaris status IMAGE` needs them |

## The first round

These changes followed the first night. The intervals of 30 s and 45 s have since become 2 s.

| What grew | Where | Change |
| --- | --- | --- |
| Look-ups for repeated requests, without a bound: 457,000 files queued, and up to 1,002 MiB | Overloaded relay | A file is looked up once per requester at a time. See [site recovery](site-recovery.md). |
| Freed chunk buffers between live ones. glibc trims only the top of a heap, so an archive relay stayed at 431 MiB after a catch-up. | Every node | One arena, and `malloc_trim` every 30 s |
| Block digests: 32 MiB is over 40,000 small files, or 900 images | Store process | At most 2,048 files |
| Catalog rows, paths, synced directories | Store process | 64, 1,024 and 256, from 256, 4,096 and 4,096 |
| Shared memory that a catch-up touched first, 20 MiB | Relay and store | Released after 45 s without use |
| Pushes with no site to go to, kept for 600 s (10,376 after 150 images) | Archive relay | Kept for `deadline_s` |
| Peers that had queried a file, up to 16,384 files | Relay | Removed when the file is complete |
| Decoded manifests, 256 | Ledger | 32, least recently used |
| IDs of delivered messages, 50,000 | Every node | 10,000 |

Live Python blocks were then flat over 450 images (03f5947: 365 to 372 thousand at a main relay), but its PSS went from 258 to
310 MiB. A shorter trim interval alone did little, so we kept 30 s at the time (588393d, 8 cores):

64 images of 60 MB, 3 s apart, one relay a site, a 40 s ocean outage. Median PSS in MiB of images 10 to 20 and 50 to 63, so
caches were still filling in the first window. The latency is the median of the 33 images outside the outage and its
catch-up.

| Variant | Summit relay | Base relay | Main relay | Archive relay | Main ledger | Committed at main, s |
| --- | --- | --- | --- | --- | --- | --- |
| Trim every 30 s | 86 to 91 | 316 to 332 | 311 to 341 | 152 to 165 | 56 to 67 | 1.58 |
| Every 2 s | 83 to 81 | 288 to 307 | 288 to 315 | 144 to 156 | 55 to 65 | 1.62 |
| Every 2 s, `PYTHONMALLOC=malloc` | 83 to 94 | 308 to 348 | 312 to 347 | 146 to 162 | 56 to 67 | 1.69 |

## Gateway workers

At cac9483, main's gateways grew by 135 MiB in a night. A crowded batch touches the free pages of a fragmented heap, and they
stay resident until the next trim. These runs used 588393d on 8 cores, once each.

One worker, 100 subscribers, a batch of 10,000 alerts every 1.1 s, and two of 40,000 in every 25. After 35 batches, 1,100
more subscribers connect for 4 batches, and 50 batches follow. Median anonymous RSS of 25 batches, in MiB:

| Variant | Before | At the end |
| --- | --- | --- |
| Trim every 30 s | 101 | 146 |
| With a full collection every 30 s | 100 | 143 |
| With the collection and `PYTHONMALLOC=malloc` | 106 | 143 |
| With the collection and an mmap threshold of 64 KiB | 94 | 131 |
| **Trim every 2 s (chosen)** | 95 | 113 |
| With the collection | 94 | 113 |
| With the collection and `PYTHONMALLOC=malloc` | 99 | 106 |

Our first guess, reference cycles of closed connections, was wrong. `malloc` raised the median delivery time by a third in
both pairs. The shorter interval has no cost that we could measure: `python benchmarks/fanout.py standard --subscribers
2000 --workers 4 --load-processes 4 --interval-s 1.1`, alternating, gave medians of 0.151, 0.165 and 0.159 s at 30 s, and
0.159, 0.158 and 0.161 s at 2 s. The remaining growth, 19% after twelve times the subscribers, is still over the limit.
