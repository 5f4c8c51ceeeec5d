# Memory growth through a night

In the [first whole night](whole-night.md), relays grew by 140 to 330 MiB and ledgers by up to 80 MiB. We split those
samples by process, and ran local nights with a signal handler in each process that recorded `mallinfo2`, the number of
Python blocks and the length of every container. Local runs had all nodes on 7 cores, a RAM disk, emulated links with
MTU 9000, and 50 subscribers. Each ran once.

We found no leak per image. We found caches that fill for hours, peaks that stay resident, and one unbounded queue.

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

## Results

450 images of 189 files of 40 kB, 1.6 s apart, with two relays a site, a 70 s ocean outage and five kills (03f5947).
Medians of the first and the last hundred images, for nodes that never restarted:

| Node, with its children | PSS, MiB | Peak | Live Python blocks of the main process, thousands | Descriptors |
| --- | --- | --- | --- | --- |
| Summit relay | 74 to 84 | 110 | 284 to 289 | 182 to 134 |
| Base relay | 258 to 291 | 344 | 371 to 373 | 324 to 272 |
| Main relay | 258 to 310 | 343 | 365 to 372 | 254 to 249 |
| Archive relay | 121 to 161 | 181 | 410 to 416 | 182 to 182 |
| Main ledger | 56 to 66 | 67 | 348 to 356 | 36 to 39 |

Live objects are flat. Resident memory is **not**, by the report's limit of 10% or 16 MiB. At main and the archive, 20 MiB
of the growth was the shared memory, whose release came after this run. The rest is 3 to 12 MiB a process. About 2 to 4
MiB of that is allocated, which fits SQLite's page cache. We attribute the remainder to partly used pages and Python
arenas after the peak; the next section measures the arenas.

With 60 MB frames (76 images, one relay a site, a 45 s outage, cf4ff34), the main relay went from 327 MiB to 476 MiB in the
catch-up, and was back at 357 MiB 15 s later.

Gateway workers grew by about 20 MiB each in the 450 images. Their caches (64 MiB a worker) hold 117 of those small
batches, so they were still filling. With 10,000 alerts a batch they fill in about 25 images, and we left them alone.

## What a night on 30 machines showed

At cac9483, summit relays grew by 31 MiB, other relays by up to 63, two ledgers by 25 and main's gateways by 135. That
commit lacked the release of shared memory, the smaller table of message IDs and the timed collection. Read from plots
of each process:

| Process | Shape | Cause |
| --- | --- | --- |
| Gateway worker | A step of 25 MiB after serving all subscribers, and a peak after each crowded image | A fragmented heap: a crowded batch touches its free pages, which stay resident until the next trim. Reproduced below. |
| Ledger | A slope of 20 MiB that ends at 400 s | Probably in part the 50,000 message IDs |
| Ledger | Steps of 10 to 15 MiB at backlogs | Python arenas, reproduced below |
| Summit relay and its store | 5 to 10 MiB each over 900 s, then a step of 7 to 10 each when a sibling died | Probably the message IDs, then the shared memory |

The following runs used 588393d on 8 cores, once each.

### Gateway workers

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

### Relays and ledgers

64 images of 60 MB, 3 s apart, one relay a site, a 40 s ocean outage. Median PSS in MiB of images 10 to 20 and 50 to 63, so
caches were still filling in the first window. The latency is the median of the 33 images outside the outage and its
catch-up.

| Variant | Summit relay | Base relay | Main relay | Archive relay | Main ledger | Committed at main, s |
| --- | --- | --- | --- | --- | --- | --- |
| **Trim every 30 s (kept)** | 86 to 91 | 316 to 332 | 311 to 341 | 152 to 165 | 56 to 67 | 1.58 |
| Every 2 s | 83 to 81 | 288 to 307 | 288 to 315 | 144 to 156 | 55 to 65 | 1.62 |
| Every 2 s, `PYTHONMALLOC=malloc` | 83 to 94 | 308 to 348 | 312 to 347 | 146 to 162 | 56 to 67 | 1.69 |

A larger backlog leaves Python arenas resident, and this is **not fixed**. In an overloaded run (140 images of small files on
4 cores, a 60 s outage), `sys._debugmallocstats` showed the archive ledger going from 27 to 52 arenas of 1 MiB, while its
live blocks went from 27.4 to 27.6 MB. Empty pools held 22 MB: one live object keeps a whole arena, and the probe's own
allocations may have kept some. Main's ledger went from 29 to 64 arenas, and its relay from 40 to 80. With `malloc` the
archive ledger grew by 8 MiB instead of 27, but that run had not drained its backlog.

## Options not taken

| Option | Why not |
| --- | --- |
| glibc's default thresholds | Each chunk buffer would fault in its pages again. Trimming does that at most once in 30 s; we did not time it on 6 GB frames. |
| `PYTHONMALLOC=malloc`, so that trimming reaches Python's objects | Slower, with no less growth on 60 MB frames (above). It may still suit ledgers, but a node would have to re-execute itself to set it. |
| A smaller `UrgencyTracker` | Two entries an image; not measured |
| Shorter stage timelines | About 1 kB an image, and `polaris status IMAGE` needs them |
