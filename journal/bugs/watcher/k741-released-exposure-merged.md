# K741: Light curves and histories merged a released exposure with the first one of its key (fixed)

**Found by.** An independent tester. Two exposures had one `OBSID`, and the operator released the second. In 3 of 3 runs the light curve had one row, and the second alert had `history.count = 0`.

**Cause.** The released files are published as a supplementary image, and both searches identified an exposure by the parent's ID alone.

**Rule.** An exposure is an ID and a readout time, as it already was in coverage. A supplementary image copies its parent's readout time, unless its files have reused the key.

**Coverage** named the released exposure by its parent's ID. By the code, the client then gave it the parent's time and band, or omitted it if the parent was outside the time range. It now has its own ID.

**Rejected.** A flag in the index would change its format. An ID without a parent would change the ledgers' supplement chains.

**Cost.** Both rows have the parent's `image_id`. Exposures with equal readout times differ by [`exposure_index`](../withdrawals/k797-operations-took-the-whole-id.md).

**Test.** `tests/search/test_light_curves.py::test_supplementary_image_with_another_readout_is_another_exposure`.
