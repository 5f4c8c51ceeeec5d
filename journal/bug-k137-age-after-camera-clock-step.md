# K137: a late batch had `late=false` after a step of the camera's clock

**Found by** an independent tester.

**Symptom.** An image waited 81 s, during which the summit's ledger restarted and the camera's clock stepped back by 120 s. Its batch counted as on time.

**Cause.** Monotonic ages lived only in memory. After the restart, the old readout time was converted with the camera's new offset.

**Fix.** Each ledger stores the monotonic readout time of an image with its manifest, until the image has a batch. After a restart it uses the record if the host's
wall clock and monotonic clock still have the same offset.

**Test.** `tests/ledger/test_readout_records.py`.

**Cost.** One catalog row for each waiting image, in the transaction of its manifest.

**Remaining.** After a reboot no monotonic clock survives, and nothing shows whether the camera's clock or the host's has stepped. The camera's is then believed, as it is
by a restarted gateway that replays a batch. That case is an expected failure in the same test.
