# K125: one future readout time kept later images on disk (lead L6)

Found by a review. In the simulator, images behind one with a readout time an hour ahead were not released to the bucket.

**Cause.** The search for due images stops at the first of each epoch that is not due.

**Fix.** A cyclic pass also checks the age of one further image in each plan.

**Test.** `tests/simulation/test_bucket_sites.py::test_future_readout_time_does_not_retain_later_images`.

**Cost.** Four more manifest reads a second.
