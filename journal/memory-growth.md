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
arenas after the peak, without having measured them directly.

With 60 MB frames (76 images, one relay a site, a 45 s outage, cf4ff34), the main relay went from 327 MiB to 476 MiB in the
catch-up, and was back at 357 MiB 15 s later.

Gateway workers grew by about 20 MiB each in the 450 images. Their caches (64 MiB a worker) hold 117 of those small
batches, so they were still filling. With 10,000 alerts a batch they fill in about 25 images, and we left them alone.

## Options not taken

| Option | Why not |
| --- | --- |
| glibc's default thresholds | Each chunk buffer would fault in its pages again. Trimming does that at most once in 30 s; we did not time it on 6 GB frames. |
| `PYTHONMALLOC=malloc`, so that trimming reaches Python's objects | Not measured. Small objects are a relay's main cost with small files. |
| Shorter stage timelines | About 1 kB an image, and `polaris status IMAGE` needs them |
