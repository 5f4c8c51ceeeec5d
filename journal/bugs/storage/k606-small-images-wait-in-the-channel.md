# K606: small images waited behind a mosaic in every channel

**Found by.** The traces of the rehearsal on separate machines ([K600](k600-small-images-wait-for-a-mosaic.md) was the first cause). While a mosaic moved, a small image took 0.3 to 0.9 s from `summit`
to `base`, and another 0.8 to 1.2 s to `main`. Idle, these take 0.03 and 0.15 s.

| Queue | The wait | Now |
| --- | --- | --- |
| The fair queue | A file of several chunks had to earn each chunk after the first. At weights of 1 and 400, that took 400 chunks of the mosaic. | Up to 4 MiB of an image are *express* chunks, and are charged afterwards. |
| Chunks that wait for a stream | Up to 48 MB, in order | An express chunk goes first. |
| The receiver's backpressure | No fresh chunk starts until it has written what was in flight. | An express chunk ignores it. Its burst of 16 MiB fits the receiver's allowance of 160 MiB. |
| Socket buffers of a short link | Up to the window of 256 MB, if the receiver is short of CPU time | The channel opens a ninth stream. A long link does not, because an unused stream has a small TCP window. |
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

**Tests.** `tests/transport/test_express_chunks.py`, `test_large_files_leave_the_device_to_a_small_one` in `tests/storage/test_large_chunks.py`, and `test_small_images_of_other_instruments_pass_a_large_one_with_a_third_of_the_bytes` in `tests/custody/test_transfer_queue.py`.
