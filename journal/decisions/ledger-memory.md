# Memory and descriptors of ledgers and gateways

Most of the mechanisms below were removed in 0.4. See [storage-path.md](storage-path.md).

In [whole nights](whole-night.md) on 30 machines, the main and archive ledgers grew by 17 to 21 MiB (limit 16), the archive
ledger by 10 to 13 descriptors (limit 8), and the gateways by 8% (limit 10%). [Memory growth](memory-growth.md) has the
earlier attempts and the relays.

## Method

Real ledgers and gateways ran on emulated links at 20 times the stand-in's rates, with MTU 9000 and a RAM disk. Each site's
relay was a stub with the real transport and no files, which reported 189 files and their alerts on a schedule. A run had
550 images 0.5 s apart with the night's batch sizes, two 5 s ocean cuts, a 25 s outage, a backlog of 130 images, and restarts
of the archive ledger, main's ledger and both gateways. Up to three runs shared 8 cores. A signal handler recorded `smaps`,
`mallinfo2`, `sys._debugmallocstats`, `sqlite3_memory_used` and the length of every container. The stub and the driver were
scratch scripts and are not in the repository.

Growth is the median anonymous RSS of the last hundred images minus that of the first hundred, in MiB. A first attempt at
0.25 s an image overloaded the cores and is left out. So are two runs of a1b02be that shared them with the test suite and
fell behind from the start. In one, main's ledger grew by 56 MiB and 40 descriptors; the other lost its driver's connection.

## Where the growth was

At 12ba23a, between images 62 and 535:

| MiB | Archive ledger | Main ledger |
| --- | --- | --- |
| pymalloc arenas | +15 | +9 |
| Of those, live objects | +0.8 | +0.4 |
| Allocated by `malloc` | +2.3 | +3.1 |
| Of that, SQLite's page caches | +1.0 | +1.2 |
| Free and resident in glibc's heaps, at images 62, 462 and 535 | 5, 33, 5 | 8, 13, 4 |

Nothing leaks. A catch-up decodes many manifests at once, each 155 kB of small objects, and the few objects allocated
meanwhile that live on keep their arenas. A backlog also holds 4 MiB of manifests until it drains.

Up to 16 MiB of the free memory was outside `[heap]`, in a second glibc arena that we believed could not exist. `run_node`
started the collection thread before it set `M_ARENA_MAX`, and `malloc_trim` never releases the top of such an arena.
The test had called the two functions in the other order. Relays had the same fault.

A gateway's main process gains 8 MiB when it first restores a message from parity, as when it follows a remote ledger after
a site restart. `mallinfo2` shows the step in mapped blocks; we attribute it to the Reed-Solomon library's table, which
every ledger has from its first batch. It happens once, and we left it: ignoring parity would delay those batches.

The extra descriptors were data streams of local channels (up to 16 at main's ledger, from 2), which
[stream pools](transport-pools.md) now close, and clients' pooled HTTP connections. Threads stayed at 10.

## Ledgers

Each row is one run. CPU is base's ledger until image 535. Catch-up is from the end of the outage until main has its batches.

| Variant | Summit | Base | Main | Archive | CPU, s | Committed at main, median s | Catch-up, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1. 12ba23a | 10.4 | 15.6 | 15.6 | 23.7 | 58 | 0.816 | 5.5 |
| 2. Trim every 2 s, 128 KiB page cache, stream pools | 7.3 | 14.7 | 16.8 | 16.1 | 59 | 0.807 | 8.9 |
| 3. Row 2 with `PYTHONMALLOC=malloc` | 14.9 | 12.4 | 5.7 | 9.7 | 67 | 0.818 | 12.9 |
| 4. Row 2 with one arena and expiring message IDs | 5.9 | 10.2 | 7.0 | 14.8 | 54 | 0.856 | 5.6 |
| 5. Row 4 with interned manifests | 8.2 | 15.2 | 7.7 | 9.1 | 55 | 0.863 | 8.6 |
| 6. Row 5 with `PYTHONMALLOC=malloc` | 2.5 | 6.4 | 6.6 | 8.1 | 63 | 0.867 | 8.8 |
| 7. Row 6 again | 10.8 | 18.3 | 21.3 | 15.9 | 69 | 0.828 | 38.6 |
| 8. Row 6 with an mmap threshold of 64 KiB | 12.1 | 14.3 | 21.3 | 13.4 | 71 | 0.823 | 44.4 |
| 9. Row 6 with requests for 8 batches and 32 manifests | 6.6 | 8.6 | 19.1 | 10.5 | 68 | 0.827 | 39.5 |
| 10. **Row 6 with requests for 8 batches (a1b02be, chosen)** | 3.6 | 2.4 | 5.6 | 5.4 | 58 | 0.795 | 4.6 |
| 11. Row 10 again | 4.0 | 4.7 | 7.5 | 4.9 | 58 | 0.795 | 4.6 |

Rows 1 to 3, 4 to 6, 7 to 9, and 10 and 11 ran together, so compare times only within a group.

- **Rows 7 to 9 all had a slow catch-up, whose cause we did not establish.** We first blamed the one transport commit since
  row 6, but shorter runs took 5.8 s with it and 5.7 s without. A shortage of CPU is our guess. These rows show that
  `malloc` fragments too: main's ledger misses the limit after a peak of 118 to 149 MiB.
- **Requests for 8 batches** instead of 32 cut the peaks of that group from 181 to 85 MiB at base, and from 142 to 66 at the
  archive. In the shorter runs they left the peak unchanged, and the catch-up took 6.8 s instead of 5.7. We kept 128
  manifests a request, because a refill needs one round trip for each request.
- **Interning** takes a manifest from 155 to 49 kB for 0.25 ms. It lowered the first hundred by 1 to 5 MiB. By itself it
  reduced growth only at the archive.
- **The page cache** of a ledger's three databases went from up to 4.7 MiB to under 1.
- **`PYTHONMALLOC=malloc`** needs a re-execution, which repeats about 0.2 s of imports at each start.

## Stream workers: not fixed

One worker with 315 subscribers of the standard mix received a batch every 0.45 s. After 100 batches the gateway restarted,
served twice the subscribers for 45 batches, and the original ones for 75. Medians of the first 100 and last 50 batches:

| Variant | First, MiB | Growth, MiB | Last subscriber, median s |
| --- | --- | --- | --- |
| **Unchanged (kept)**, two runs | 105, 106 | 10.8, 10.6 | 0.134, 0.124 |
| Encoded alerts in one padded array instead of a bytes object each | 103 | 9.9 | 0.132 |
| mmap threshold of 128 KiB | 103 | 9.3 | 0.156 |
| Both | 99 | 9.2 | 0.153 |
| Filters held weakly, and a collection every 30 s | 107 | 9.9 | 0.120 |
| That with the array | 102 | 12.1 | 0.117 |
| That with the array and `PYTHONMALLOC=malloc` | 106 | 11.9 | 0.135 |

Of the 10.7 MiB, 6 are arenas, in which live objects grew by 1.1. The rest is free, resident heap: allocated bytes grew by
0.4 at most. We guessed that cached alerts, and then that cached filters, kept the arenas of the closed connections. Both
guesses were wrong. No variant gained more than 1.5 MiB, so none was committed.

### What holds the memory

The same driver at 95e2620, with a batch every 0.3 s:

| Scenario | First, MiB | Growth, MiB | Arenas |
| --- | --- | --- | --- |
| No restart and no surge | 108 | 3.0 | 47 to 47 |
| Restart only | 108 | 3.4 | 47 to 48 |
| Surge only | 107 | 8.6 | 47 to 51 |
| Both, two runs | 106, 107 | 12.6, 9.2 | 46 to 53, 46 to 52 |
| Both, with caches of 16 MiB instead of 64 | 80 | 12.4 | 37 to 46 |

About 3 MiB needs no surge: the first window includes the batches before the caches fill and before the first crowded batch.
Most of the rest is fragmentation of pymalloc's arenas, whose count stays at its maximum. In the run that gained 7 arenas,
3.0 MiB were unused pools, 2.7 were free blocks in partly used pools, and 1.5 were live objects such as cached filters.

No single cache pins the arenas. A census found open subscriptions or compiled filters in 20 of the 26 newest arenas, and
cached alerts or payload keys in most of the others. Reconnecting every subscriber released none. So the growth follows the
peak number of connections, at about 20 kB each, and it did not continue after the surge. pymalloc cannot release part of an
arena. We left it, because the remaining option is to replace the worker, which disconnects its subscribers.

## Fan-out

`python benchmarks/fanout.py standard --subscribers 2000 --workers 4 --load-processes 4 --interval-s 1.1`, alternating on
8 cores of a busy host, gave medians of 0.237, 0.252 and 0.250 s at 12ba23a, and 0.222, 0.261 and 0.300 s at a1b02be. The
spread is too large to exclude a cost of a few percent.

On 8 reserved cores at a host load of 8 to 12, the same command shows no cost:

| Commit | Median of each run, s | Slowest image, s | Gateway CPU for each image, s |
| --- | --- | --- | --- |
| 12ba23a | 0.196, 0.203, 0.189 | 0.298 | 0.73, 0.74, 0.79 |
| 95e2620 | 0.201, 0.189, 0.168 | 0.265 | 0.74, 0.77, 0.68 |
