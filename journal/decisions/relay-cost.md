# A relay's cost for each file and each image

**Result.** Between relays alone, a small file costs a relay 0.35 to 0.57 ms, against 0.59 to 0.83 ms before and a budget of 0.7. A single-file image costs 1.4 to 1.9 ms,
against 4.8 to 5.7 ms and a budget of 1.25. Uploads and chunks are forwarded during their writes. The target for 10 kB files over the ocean is missed, and
so is the one for a 6 GB image; the last two sections say why.

All figures are from three cores of a shared virtual machine at a load average of 80 to 130, on ext4 without a journal. CPU times varied by about 20% between runs.
Unless stated, they come from a probe with one relay process a site on loopback, with TLS and syncs, 32 kB files, a pipeline that returns at once, and
injected share queries in place of ledgers. It ran 10 images of 189 files with 4 in flight, or 600 single-file images with 48 in flight. Each figure is one run.

## Two measurements that misled us

- **`py-spy` on saturated cores.** A process is preempted where it wakes another, so 30% of the samples were in `send` and 10% in a queue's `put`. `cProfile` with the thread's CPU clock
  was usable. Four relays in one process were not: they shared the interpreter lock, and hid a gain of a third behind 20 context switches a file.
- **Creating a file took 0.7 to 1.2 ms.** Without a journal, ext4 skips recently deleted inodes one by one (`recently_deleted` in `perf`), and every run follows the deletion of another.
  `chattr +T` on the parent directory spreads the runs over block groups, and it then takes 25 µs.

## The floor, and why there is no `syncfs` and no log

System calls alone, in one thread. Microseconds of CPU time for each file:

| Method | Batches of 48 in one directory | Batches of 4, each file in a new directory and shard |
| --- | --- | --- |
| **Temporary name, `fdatasync` of each, rename, `fsync` of the directories** | 156 | 787 |
| The same under the final name | 123 | 809 |
| Temporary name, `syncfs`, rename, `syncfs` | 134 | 446 |
| One synced append to a log, and unsynced files (without the later checkpoint) | 102 | 184 |

We had taken the 1,250 syncs of an image for the problem. The table shows that they add about 50 µs to a file once the batch's writeback has been started.

- **`syncfs`** waits for every other writer's dirty pages. Beside another file with 100 MB of them, it took 146 to 1,093 ms to sync 32 kB, and `fdatasync` 0.5 to 1.1 ms. It reports a file's writeback error only since
  the kernel's commit 735e4ae5ba28 ("vfs: track per-sb writeback errors and report them to syncfs", 2020), and then without naming the file.
- **A log** would save about 0.5 ms for a single-file image at each site. Its checkpoint needs one of the other methods, a power loss would leave wrong bytes under final names until the replay,
  and a deletion would have to wait for a checkpoint. Not built.
- **`io_uring` or compiled code** would take the calls out of the interpreter. Containers often forbid the first, and the second would make every relay import numba. Not built.

## Steps

Microseconds for each file at `summit`, `base`, `main` and `archive`:

| Cumulative change | 189 files | One file | Syncs of one file |
| --- | --- | --- | --- |
| Before | 642, 775, 827, 586 | 5,040, 5,747, 5,508, 4,788 | 6.0 |
| One call for a frame; batches across images; locks, space, index and cache once a batch (ec954c69) | 383, 539, 532, 350 | 2,689, 2,983, 2,849, 2,442 | 5.2 |
| Manifest tables, one update of the claims, cheaper queues (d1730113) | Not run | 1,940, 2,283, 2,093, 1,639 | 3.4 |
| Callbacks in the driver, and the mesh notified only of new chunks (42f6da39) | 430, 573, 573, 372 | 1,709, 1,949, 1,872, 1,446 | 3.4 |

The last two rows include changes to the transport from the same hour. Context switches for a single-file image fell from 48 to 16. Caching the candidate shares and shortening
verifications afterwards showed no gain beyond the noise in a test of the store alone.

- **Batches form when a thread is free,** from the first requests in the queue. Before, a batch was fixed when its first item was queued, so sharing one between images would have broken the order of readout.
- **Locks are members of one set.** A batch takes all of them in one step, where it created a `threading.Condition` for each name.
- **A manifest table has fixed slots.** An append-only segment needs an index of offsets, a search for the next record after bit rot, and a rule for a torn end. A slot of 1 KiB needs none of them, and holds
  about ten files. The cost: a rebuild of the catalog reads 1 MB for each 1,000 manifests, where it read only names. Hard links to one shared file would have kept that, but not saved the directory's sync.
- **The catalog is still committed for each batch of confirmations.** Without it a restart would withdraw up to a second of claims, which looks like a rollback.
- **A sleeping relay must be woken by a loss.** The first version reported a revoked claim with the next period, up to 0.5 s later where it had been 0.1 s. The index now notifies the driver.
- **A timer of uvloop can fire a millisecond early.** A tick on the report period then found the report not yet due, and the next tick was 0.5 s away. The driver passes the later of the two times.

Three syncs remain for a single-file image: its file, its directory and its shard. The first 4,096 images of a relay also create their shards.

**In a whole cluster** (`image_cost.py --file-count 189`, 22 nodes on the three cores), the relays went from 2,377 to 1,265 core-ms an image and the rate from 0.48 to 0.92 a second,
with every change to the other roles in that hour. That is 1.7 ms a file and site, three times the probe's. At so low a rate, heartbeats and forwarded messages count heavily:
the transport had over half of a relay's event loop, and a relay of `main` decoded 31 file keys for each file that it stored. Syncs fell only from 1,146 to 1,032, because each of the five copies of a file has one.

## Forwarding before the sync

A summit relay pushes a whole upload once its digest has matched, and the parts of a larger one as they are written. Any relay pushes a part of a fresh file once its block digests have matched.

- A chunk is named by its file's digest, so the parts of an upload leave early only if the camera states the digest first. The last part waits for the comparison. Wrong bytes
  before it can only make the next relay's file digest fail, after which it fetches the file again.
- A read that neither the forwarding cache nor one running write can serve waits for the writes. For an upload it reads the staged file instead, because a slow camera would otherwise occupy the link's read-ahead.
- Files of one block still wait for their sync, which is what groups them into frames.
- A file of several chunks that has a copy in memory is processed once its digest has matched, ahead of the two syncs that install it. The gain was not timed.
  We also left out the sync of the last chunks, which those two cover. A failed installation then discarded the earlier chunks too, so the transit cache could not complete the file, and we restored it.

A fresh frame of 189 files of 315 kB, stand-in profile, median of four frames. The second row has every change of that hour, also those to the client and the transport:

| Commit | First file at `base`, s | Last at `base` | Last at `main` | CPU at the three sites, s |
| --- | --- | --- | --- | --- |
| ca900d3b | 0.08 | 0.96 | 1.24 | 0.54, 0.74, 0.75 |
| After 42f6da39 | 0.05 | 0.74 | 0.94 | 0.44, 0.66, 0.63 |

One fresh file of 100 MB, which the client hashes first, reached `base` after 0.92 s and `main` after 1.17 s, against 1.11 and 1.99 s (medians of three, load average 215). The link alone takes 0.8 s.

## 10,000 files of 10 kB

`goodput.py polaris rsync:processes=32 --file-count 10000 --file-mb 0.01` on a RAM disk, at e316aab7: 100 Mb/s overall and 150 sustained, against 144 and 514 for rsync in the same run.
One rsync process reached 54 in an earlier run on ext4, against our 68. All nine nodes and the emulator shared the three cores, and the summit was making second copies meanwhile, so the sustained rate says little.

After the link came up, the relays had a view at 0.45 s, the first answer to a query at 0.9 s and the first stored file at 1.35 s. Until 3 s, the transport's window and TCP's slow start
allowed 700 to 1,000 files a second. Twice the 218 Mb/s of 32 rsync processes means 1.8 s in all, of which the link needs 0.8 s, so no saving in the relays can reach it. Sending the
first files without a query would gain one round trip, and was not built.

### No regression, and no single limit

One profiled run gave 44 to 53 Mb/s, which looked like a regression. We could not reproduce it: with `py-spy --nonblocking` on four nodes, c1400de1 reached 113.
The versions alternated on five cores of the shared machine (load average 48 to 89), with two relays a site, 1 Gb/s, 150 ms, 1% loss and MTU 1500. Every copy was compared. Mb/s:

| Mover | RAM disk, overall | Sustained | ext4, one run |
| --- | --- | --- | --- |
| 4434a9d | 101, 113, 87 | 144, 167, 136 | Not run |
| 88467ca7 | 130, 104, 120 | 249, 177, 216 | 85 (147) |
| c1400de1 | 124, 124, 125 | 209, 240, 209 | 105 (188) |
| rsync, 32 processes | 155, 145, 153 | 599, 611, 608 | Not run |

**The ramp alone rules out the target.** Twice rsync means 2.6 s here. The same 100 MB in 16 files took 3.9 and 3.6 s (203 and 224 Mb/s). After the link comes up, a channel has its session
at 0.6 s, one data stream at 1.0 s, 8 at 1.2 s, 16 at 1.5 s and 32 only after 3 s. rsync has also delivered only 1 MB after 1.5 s.

**The other 2.7 s are mostly CPU time.** A run costs about 25 core-seconds, nearly all after the first second, so the five cores are almost saturated: the emulator has 5 (2.6 for rsync), the relays of `base` and
`main` 12 (0.6 ms a file at each end), their ledgers 2.6, and the summit, which is still making second copies, 4.6. The profiles are flat. The last receipt follows the last stored byte by up to 1 s.

A trace of one channel showed that from 2 s on, its read-ahead (4.2 MB, or 420 files) was full of unfinished reads while streams were writable. Frames had 7 files, because the chunk size follows the
measured rate, which the reads held down. So we tried to remove each limit, in throwaway patches. One run each, with tracing on:

| Change | Overall | Sustained | Observation |
| --- | --- | --- | --- |
| None, 2 s after the ingest | 106 | 191 | |
| Read and hash small files without releasing the interpreter lock | 109 | 187 | Reads still lag. A thread gets one call of 128 files for each iteration of the loop, which is the likelier cause. |
| Bulk chunks of at least 320 KiB above 2.5 MB/s, and so five times the read-ahead | 118 | 192 | The sender has nothing to send at 3.8 s, probably because of `QUERY_WINDOW_FILES`. |
| No probe padding | 115 | 202 | The emulator saves about 1.5 core-seconds. |
| None, 10 s after the ingest, when the summit is almost idle | 140 | 222 | |
| The last three together, with windows of 8,192 queried and 12,000 requested files | 143 | 292 | A third of the frames, and the same CPU time in the relays. |

No overall gain exceeds the variation between runs, so none was kept. The sustained rate of the last row suggests that larger frames and windows would help a longer backlog on more cores, which
was not run. They would also put more bulk ahead of a batch, so measure `link-faults` with them.

**Images of 189 files** are limited by CPU time too. `image_cost.py capacity --file-count 189` left 0.06 of the five cores idle. With nine nodes under the profiler it reached 0.67 images a second,
at 5.5 core-seconds an image: relays 2.6, ledgers 1.8, workers 0.9, gateways 0.3. Five images a second allow 1.0. The largest item of a relay was `send`, mostly for control frames, which
is the preemption described above.

## Large files

16 files of 32 MB as a calibration frame, one relay a site, MTU 65,000: 1.06, 1.32 and 1.38 core-seconds at `summit`, `base` and `main`, or 13, 16 and 17 for 6 GB. As a fresh frame with two relays
a site it was 17, 27 and 28, but three cores stretch it over 4 s, and the transport's timers run all that time. By `perf`, the interpreter took 30 to 42%, the kernel 31 to 40%, AES-GCM 10 to 17% and the
digests 7 to 12%. Only the first can shrink much, and the transport has over half of its calls. We removed the second check of a forwarded part, the second copy in the forwarding cache and the
repeated routing of each chunk, and could not measure their gain. A science file that finds no memory for its copy still goes through the page cache, which took 1.4 s a GB on pages that the machine had not touched.

## Why 6 GB costs more on the idle machine

`full-size` cost the relays 149 core-seconds against a limit of 20. We suspected the first touch of memory, and spinning. One run with `perf` by symbol (just before 41f726a5, 172 core-seconds, 16.7 s) showed neither:
page faults had 1, and `futex` 7. **The limit was wrong.** It used the rates of a lone core with AVX-512. This machine has AVX2, and its 32 cores together copy only 44 GB/s.

Core-seconds for one pass over 6 GB, in buffers of 4 MiB. The first two columns are a bare loop in 1 and in 32 processes, on the same machine straight after the run:

| Work | Alone | All cores busy | Passes in four sites | The relays' total | For each pass |
| --- | --- | --- | --- | --- | --- |
| Write to the RAM disk, or to a worker's copy | 2.7 | 8.5 | 4, and up to 2 | 49 | 8 or more |
| AES-GCM | 1.6 | 4.7 | 7 | 21 | 3.0 |
| `recv` and `send` (the loop is a plain copy) | 0.65 | 4.4 | 7 | 21 | 3.0 |
| BLAKE3 | 1.7 | 2.8 | 4 | 11 | 2.8 |
| XXH3 | 0.35 | 1.7 | 4 | 3 | 0.7 |
| The interpreter | 1 | 1.7 times | | 31 | |
| The rest | | | | 36 | |

No pass is slower than the bare loop's, and each is needed: a byte is received, decrypted, hashed for its block and its file, written, encrypted and sent once. Those passes take 105 core-seconds, so the relays are
1.6 times from this machine's floor, and with the workers' 172 the image cannot take much under 9 s. A disk with direct I/O saves most of the largest item. Of the interpreter's time, most is the transport's, and follows
the duration (ticks, feedback, padding) or the number of streams (TLS handshakes, about 1 core-second a site).

On three cores of the shared machine, with ext4, one relay a site and a frame of 768 MB, a second frame cost 13, 17 and 20 core-seconds for 6 GB at `summit`, `base` and `main`. The first cost 17, 22 and 29.
The targets of 9, 10 and 10 remain missed.

| Idea | Result |
| --- | --- |
| Decrypt in place, which saves a buffer | `cryptography` refuses overlapping buffers. |
| Huge pages for the buffer pool | The first touch of 6 GB took 16 to 17 core-seconds in place of 3.5 to 5.4, probably because the guest returns free huge pages to its host. The passes were no faster. |
| Encrypt and decrypt in pieces that fit the L2 cache | Not built. A reused output buffer took AES-GCM from 4.7 to 3.3, but pieces of 256 KiB need 16 times the hand-offs of the interpreter lock. |
| More memory for the workers' copies | Not built. A file without one costs the store twice the CPU time and the worker two hashes, but the copies would displace received chunks. |

## Scrubbing small files

While 10,000 files of 10 kB drained, an eighth of the cluster's CPU time was the scrubbers', at their limit of 250 files a second and site. Each file was read into a buffer of 4 MiB, all of whose pages a direct read pins,
after three look-ups of its path. Reading only the file's size took a verification from 261 to 218 µs, and leaving out the look-ups for a file that is known to be held, to 143 (medians of 15 calls with 189 files, shared machine).

The rest of that profile is flat. Of a relay's time for a small image, over half is the mesh's, and the store's largest items are its syncs. `polaris ingest` likewise imports 348 modules, of which the largest package takes 20 of 238 ms.

## Races with the maintenance cycle

The storage tests run that cycle every 20 ms, and three of its races made `test_file_store_corruption.py` fail now and then.

- A file that was adopted during a measurement counted twice until the next cycle. An outdated measurement is now discarded.
- The audit found a deleted file before the verification that was meant to, in 6 of 96 runs. That test now has no cycle. Our first guess, that aligning the cycle to the period had moved it too
  close to the start, was wrong: delaying the first cycle changed nothing.
- Overwriting the catalog truncated SQLite's mapped index for a moment, and one run ended with SIGBUS in the audit's query. The test now writes the same bytes in place.
