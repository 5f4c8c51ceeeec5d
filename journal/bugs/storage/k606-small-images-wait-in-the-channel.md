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

**Two wrong guesses.** We expected the device's queue to matter, because a small file needs three syncs in a row. Beside chunks at 1.1 GB/s, a store wrote one in 55 ms, and in 40 ms with 5 writer threads
in place of 16. The memory budget never makes an upload wait: a mosaic's uploads reserve 48 of its 768 MiB.

**Tests.** `tests/transport/test_express_chunks.py`, and `test_small_images_of_other_instruments_pass_a_large_one_with_a_third_of_the_bytes` in `tests/custody/test_transfer_queue.py`.
