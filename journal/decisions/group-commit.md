# Chunk size and group commit

A relay must sync a chunk and its custody record before it signals or forwards, so the store is on the latency path of
every hop. The load is a burst of 189 files of 320 KB or 32 MB.

All figures come from a shared 32-core virtual machine with ext4 on a virtio disk. Other jobs ran throughout; one sample
showed 31% to 42% CPU steal. Compare figures only within a table.

## Where the custody record lives

| Option | Syncs before a signal | Outcome |
| --- | --- | --- |
| A SQLite row per partial file, with group commit | 2 in series | Not built: one writer serializes every chunk, and a full disk or a corrupt catalog stops transfers. |
| A log beside each partial file | 2 | Not built: twice the files and descriptors. |
| A table of block digests after the data, in the same file | 1 | Chosen. Recovery hashes the blocks, so write order does not matter. |

With the record in the file, the catalog is only a cache, and it is committed once a second for all files together. The
price is that a restart reads each partial file once, and that the last chunk of a file costs two more syncs
(truncation and directory). A file that arrives in one chunk skips the table.

Block digests of complete files are not stored. A cold file is hashed once before it is sent, which also checks it.

## Chunk size

`benchmarks/file_store.py`, 8 writer threads, load average 13, seconds until every file is durable:

| Files | 64 KiB | 256 KiB | 320 KiB | 1 MiB | 4 MiB |
| --- | --- | --- | --- | --- | --- |
| 189 of 320 KB, disk (two runs) | 2.06, 2.10 | | 0.73, 0.79 | | |
| 189 of 320 KB, RAM disk (two runs) | 3.43, 3.32 | | 1.08, 1.02 | | |
| 24 of 32 MB, disk | | 7.48 | | 3.51 | 3.09 |
| 24 of 32 MB, RAM disk | | 8.37 | | 3.72 | 2.30 |

A chunk has a fixed cost of about 2 ms. On a fast link the transport should send a stand-in file whole, and a real one
in chunks of at least 1 MiB.

At load average 41, one 6 GB file in 4 MiB chunks took 33 s with a peak resident size of 59 MiB, and 5,000 files of 1 KB
took 28 s. With 3.65 million synthetic rows (no file entries) in the catalog, the store opened in 0.04 to 0.06 s, as an
empty one did.

## Sharing syncs between threads

I assumed that syncs were the bottleneck, and built a leader-and-followers group commit for the directory sync and for
concurrent chunks of one file (commit 3a6bfbf). Three alternating runs, load average 21 to 29, in seconds:

| Variant | 189 files of 320 KB | 600 files of 1 KB | 8 files of 32 MB, 1 MiB chunks | Context switches, first column |
| --- | --- | --- | --- | --- |
| 1 thread | 1.07, 1.53, 1.57 | 3.54, 3.54, 3.64 | 1.29, 1.27, 0.94 | 2,400 to 2,900 |
| 2 threads | 0.84, 0.87, 1.00 | 3.10, 2.68, 2.76 | 1.04, 0.88, 1.18 | 4,000 to 5,100 |
| 4 threads | 1.01, 1.02, 1.06 | 2.78, 2.45, 2.62 | 1.15, 0.95, 1.01 | 8,100 to 12,200 |
| 8 threads | 1.25, 1.31, 1.20 | 3.56, 2.93, 2.88 | 1.44, 0.94, 1.11 | 16,600 to 17,400 |
| 4 threads, shared syncs | 1.26, 0.90, 1.23 | 3.17, 3.23, 2.82 | 0.98, 1.10, 1.08 | 11,900 to 12,100 |
| 8 threads, shared syncs | 1.29, 1.11, 1.15 | 3.28, 3.22, 3.00 | 1.70, 1.17, 1.14 | 16,200 to 17,200 |

The assumption was wrong. Shared syncs gain nothing beyond the noise, and a RAM disk is no faster than the disk. I
removed them. Four threads replace eight; two were as good here, but lost to four when the disk was busy (1.95 s against
1.52 s, one run).

## The interpreter lock

A script that only writes, syncs and renames the same 189 files with 8 threads takes 0.24 to 0.30 s, so the store was
about four times above that limit. The context switches pointed to the interpreter lock: each system call and each block
digest releases it, about 25 times per file, and each release wakes another thread. The store then moved to
[its own process](store-process.md), with 8 writers again.

## Grouping chunks before they reach a thread

The first group commit shared only the sync, and every chunk still paid for a hand-off, a descriptor and the locks. The
second (1bb2d88) merges the queued chunks of a file into one call. `benchmarks/file_store.py`, three alternating runs,
seconds. The load average was 58 to 111, so only differences of about a factor of two mean anything.

| Cumulative change | 189 of 320 KB | 600 of 1 KB | 6 of 32 MB: 128 KiB chunks | 1 MiB | 4 MiB |
| --- | --- | --- | --- | --- | --- |
| Threads (f63d4dc) | 1.68, 0.91, 0.98 | 1.44, 2.21, 1.56 | 2.83, 6.02, 1.65 | 0.75, 0.89, 0.78 | 0.53, 0.91, 1.33 |
| Store process | 0.84, 0.49, 0.71 | 1.63, 2.69, 1.59 | 6.04, 4.88, 2.46 | 3.27, 0.70, 0.58 | 1.86, 0.79, 0.42 |
| Grouped chunks | 1.00, 0.86, 0.57 | 4.54, 2.12, 1.58 | 4.23, 2.58, 1.70 | 2.00, 0.92, 0.40 | 1.28, 0.55, 0.41 |
| One descriptor per single-chunk file, cached paths | 0.86, 0.60, 0.57 | 3.59, 1.40, 2.09 | 2.53, 1.63, 1.86 | 0.66, 0.91, 0.51 | 0.62, 0.38, 0.84 |
| Reused buffers | 0.43, 0.47, 0.73 | 3.86, 1.54, 1.20 | 3.33, 1.66, 2.03 | 1.90, 0.36, 0.38 | 1.87, 0.43, 0.88 |

Grouping took 30% to 47% off small chunks in all three pairs. Chunks of 1 MiB are still much faster than chunks of
128 KiB, and 4 MiB gains nothing more. Tiny files did not improve in this table. One pair of runs with 5,000 of them, at
load 45 to 51, took 15.0 s before and 10.8 s after, with 18 and 23 CPU seconds.

## What is left

The store's threads still contend with each other. In a profile of 800 small files, wake-ups and context switches were a
quarter of the samples. In single runs on large files, 4 writers used half the CPU time of 8, and the elapsed times
favored neither. I kept 8 so that more syncs overlap on a slow device. Not built: one call for many small files with one
directory sync, which needs several file locks at once.
