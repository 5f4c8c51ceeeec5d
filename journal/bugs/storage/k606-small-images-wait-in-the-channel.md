# K606: small images waited behind a mosaic in every channel

**Found by.** The traces of the rehearsal on separate machines ([K600](k600-small-images-wait-for-a-mosaic.md) was the first cause). While a mosaic moved, a small image took 0.3 to 0.9 s from `summit`
to `base`, and another 0.8 to 1.2 s to `main`. Idle, these take 0.03 and 0.15 s.

| Queue | The wait | Now |
| --- | --- | --- |
| The fair queue | A file of several chunks had to earn each chunk after the first. At weights of 1 and 400, that took 400 chunks of the mosaic. | Up to 4 MiB of an image are *express* chunks, and are charged afterwards. |
| Chunks that wait for a stream | Up to 48 MB, in order | An express chunk goes first. |
| The receiver's backpressure | No fresh chunk starts until it has written what was in flight. | An express chunk ignores it. Its burst of 16 MiB fits the receiver's allowance of 160 MiB. |
| Socket buffers of a short link | Up to the window of 256 MB, if the receiver is short of CPU time | The channel keeps two further streams. A long link does not, because an unused stream has a small TCP window. |
| Issued pipeline runs | 32 runs of the mosaic, in order | The run of a large file sorts 2 s later. |
| One client's uploads | By readout, so behind the whole mosaic | Objects of over 256 MiB have their own queue. |

Express chunks need credit, which only a large image's chunks earn. They therefore take a third of a link at most, and cannot overrun a receiver that small images alone overload.

**Gain.** Links of 200 Mb/s, a mosaic of 192 MB and four images a second of 0.1 to 1.6 MB, one run each on three saturated cores of a shared machine. Small images were saved after a median of 3.0 s
and a 95th percentile of 8.0 s before (also before K600), and 1.5 and 2.0 s after.

**The device's queue.** On 60 machines with these changes (fe6cf69a, a mosaic of 6 GB), small images were saved after a median of 0.3 s between mosaics. In a mosaic's first three seconds the median was 0.8 to 1.2 s, and the p99 2.6 to 3.9 s.
A second peak came 12 to 16 s after the readout, probably from the second copies. Then the upload alone took up to 0.8 s, which points at the disk: a small image needs three syncs for its file and two for its confirmation, in a row, at each site.

We had first dismissed the disk, because 5 writer threads in place of 16 gained little. A thread also hashes, so that was the wrong limit. One store on a shared virtual disk, with chunks of 2 MiB and a file of 100 kB every 10 ms, four runs each:

| Large writes and their syncs at once | GB/s | Median time for the small file, ms |
| --- | --- | --- |
| 16 | 1.2 to 1.6 | 33 to 51 |
| **3** | 1.1 to 1.4 | 19 to 22 |
| 2 | 1.0 to 1.2 | 12 to 15 |
| 1 | 0.85 to 1.1 | 7 to 10 |

Three leaves room for a device with a longer latency. This limit has not run on separate machines.

**Wrong guesses.** The memory budget never makes an upload wait: a mosaic's uploads reserve 48 of its 768 MiB. On saturated cores a relay's event loop waited for a core for 60 to 80% of the time, but a nice value of 8 for
the threads that move bytes changed nothing (2.0 s until saved either way).

**Threads and streams that were not reserved.** We traced each small file at every hop, beside a mosaic of 640 MB on links of 1 Gb/s, with one relay a site on five shared cores. In one run of six, every small image waited until the
mosaic had ended, up to 5.6 s. That run had no trace, and its summit replaced two stopped streams at the end. The others showed these queues:

| Queue | Evidence | Now |
| --- | --- | --- |
| The store's threads | The limit on the device's queue made it worse: all 4 readers and 16 writers could be waiting there. A small file's read took 0.6 s. | Files over 4 MiB have their own pools. |
| The ninth stream | It was only the last one of the pool, so large chunks took it whenever their limit rose. An express chunk was seen behind 2.7 MB on a stream of 30 Mb/s. | The first two streams carry no other chunk. |
| A stopped stream | It has the fewest unacknowledged bytes, so it attracted every later express chunk. This is our explanation of the 5.6 s, and is inferred. | The stream that has waited least is chosen, and padding follows the chunk. |
| The link | An inflated peak rate opened up to 27 streams on the 2 ms link, and 15% of their bytes were retransmitted. | The rule for long, lossy links no longer applies to short ones, which keep 8. |
| The driver | It told the mesh only of a change of class, so an express chunk waited for the next acknowledgement. | It announces express chunks too. |

The changes were not timed apart, except for the streams: at 400 Mb/s they alone gained nothing measurable (a median of 0.83 and 0.68 s until saved, against 0.77 and 0.82 s). With all of them, at 1 Gb/s on saturated cores, the slowest small
image reached `base` after 1.5 and 2.0 s, against 2.6 and 2.8 s. Unchanged code gave medians from 0.6 to 2.2 s on that machine, so those figures say little. We had first suspected the push credits, whose window of 64 images was never reached.

**What remains.** The link's own queue, 50 ms or more for each message of the chain. On a long link an express chunk shares a stream with large ones, and took 0.14 to 0.53 s instead of 0.075; a separate stream would be in slow start.
A pipeline run is never preempted. The shared stream has a strict xfail test.

**Tests.** `tests/transport/test_express_chunks.py`, `test_large_files_leave_the_device_to_a_small_one` and `test_calls_that_wait_for_the_device_leave_threads_to_small_files` in `tests/storage/test_large_chunks.py`, and `test_small_images_of_other_instruments_pass_a_large_one_with_a_third_of_the_bytes` in `tests/custody/test_transfer_queue.py`.

## On the idle machine

`beside_mosaic.py --file-count 50 --rate-mbps 2500` (1.6 GB, MTU 9000, ext4) on 20 cores, with `commands.py` on the other 12 and on the same disk. The commits alternated, and other changes landed between them. Seconds from readout, median and maximum:

| Commit | Core-seconds lost to the host | Saved | Last file at `base` | At `main` | Committed |
| --- | --- | --- | --- | --- | --- |
| c8e09593 | 199 | No result within our timeout of 50 s | | | |
| 80385dc0 | 169 | 1.06, 1.73 | 0.55, 0.97 | 1.58, 2.48 | 2.20, 2.91 |
| c8e09593 | 165 | 3.03, 7.43 | 1.78, 6.36 | 3.05, 7.23 | 4.03, 8.49 |
| 80385dc0 | 153 | 2.20, 3.28 | 1.17, 2.16 | 2.05, 3.82 | 3.25, 4.67 |
| c8e09593 | 95 | 2.06, 5.28 | 1.36, 5.00 | 2.55, 5.98 | 2.87, 6.52 |
| 80385dc0 | 0.3 | 0.53, 0.93 | 0.29, 0.53 | 0.87, 1.64 | 1.42, 1.83 |

Only the last run had its cores. Without a mosaic the four stages take 0.05, 0.04, 0.13 and 0.22 s, so that run is still 7 to 10 times from the limit. The ocean adds most: 0.6 s, where its delay is 0.075.
