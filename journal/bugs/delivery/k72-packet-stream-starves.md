# K72: A packet stream delivered nothing while pixels were unreachable

**Found by.** An independent tester.

**Symptom.** With a batch every 35 s and no route to the pixels, no packet arrived.

**Cause.** The stream retried only the oldest fresh batch. Each batch passed its deadline just before its cutout timeout, and
a newer one then replaced it. In a replay, each batch without pixels also blocked the next for 60 s.

**Fix.** A batch whose wait has timed out follows only fresh batches that have not failed. The other waiting batches and the
replay are served in round-robin order, so their timeouts run concurrently. A request no longer waits for a relay that has
timed out in the last 5 s: at 2 s for every eight of 189 detectors, a batch would have taken longer than the cadence.

**Test.** `tests/gateway/test_priorities.py`: `test_batch_whose_cutouts_have_timed_out_precedes_a_fresh_one_that_waits` and
the next two.
