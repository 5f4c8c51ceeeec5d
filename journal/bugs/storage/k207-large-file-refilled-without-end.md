# K207: a large file was refilled and evicted without end

Found by a review. In the simulator, an idle `base` with four relays evicted one file 25 times a minute.

**Cause.** A refill assumed that an image's bytes spread evenly over the relays. One file then took its relay below the limit of eviction.

**Fix.** An image is refilled only if every relay has space for its largest share.

**Test.** `tests/simulation/test_small_disks.py::test_file_that_fits_only_if_it_were_spread_over_the_relays_is_not_refilled`.

**Cost.** An image with uneven shares needs more free space before it returns.
