# K166: one future readout time made `base` evict new images and keep an older epoch

Found by an independent tester. It is a regression of the K139 fix.

**Cause.** The merge of the epochs by readout time assumes that each is sorted. An image with a future time stayed first in its epoch and
hid the rest, from eviction and from the release to a bucket.

**Fix.** An image whose readout time is after both the ledger's clock and the last candidate of its epoch is taken as soon as its
epoch reaches it. The second condition keeps the order of a camera whose clock is always ahead.

**Test.** `tests/simulation/test_small_disks.py::test_future_readout_time_does_not_hide_the_rest_of_its_epoch_from_eviction`.

**Cost.** Such an image may be evicted before older ones of another epoch. If an epoch also ends with a still later wrong time, the images
between the two are still evicted last.
