# K600: small images waited for a mosaic at the receiver's disk

**Found by.** A rehearsal on separate machines. While a mosaic of 2.7 GB moved from `summit` to `base`, small images needed up to 2 to 3 s to be saved, against 0.2 s otherwise. The cause was found by reading, not by a trace of that run.

**Cause.** Links and workers are shared between instruments by weight, but a relay wrote its queued fresh chunks strictly oldest image first. While the disk is the limit, the mosaic keeps that queue at 256 MiB,
so every image with a later readout waited until the mosaic had ended.

**Fix.** Chunks past an image's first 16 MiB in the queue follow all others. It resembles the sparse flows of FQ-CoDel (RFC 8290). The sender's fair queue still decides each instrument's share of what arrives.

**Rejected.** A second weighted fair queue in the store. A requested chunk does not name its instrument, and the store has no configuration.

**Test.** `test_small_image_does_not_wait_for_the_queue_of_an_older_large_one` in `tests/storage/test_write_order.py`.
