# K831: the images of one instrument ended the problem of another

**Found by** an independent tester.

**Cause.** A ledger's status had the ten newest batches of all instruments, and `find_batch_problems` pooled them.

**Fix.** `RecentBatchSelector` keeps a window of ten images for each instrument, and adds up to 128 new batches in each tick. The status has the ten newest batches and the windows with unrepaired
losses. Those windows are also in the catalog, because a restart reads only the newest 2,048 batches. Problems name the instrument in their subject and message.

**Rejected.** The client's listing of the last 24 hours has every instrument, but the metrics and alert rules would not have had the problem, and it would have ended after a day.

**Limits.** A status lists 32 affected instruments, and a warning counts the others. The problem of an instrument that takes no more images lasts until `reprocess` or `withdraw`.

**Tests.** `tests/health/test_instruments.py`, and in Chromium `tests/health/test_outdated_states.py::test_failed_instrument_and_late_image_outlast_the_images_of_another`.
