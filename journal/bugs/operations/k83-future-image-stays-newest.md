# K83: An image from the future stayed the newest

**Found by.** An independent tester.

**Symptom.** It hid `subtraction_failed`, and fixed the publishing site for hours.

**Cause.** The recent batches were ordered by the declared readout time.

**Fix.** They are ordered by the earlier of readout and publication. A first attempt used the commit time, and
failed because that is the readout time plus an age.

**Test.** `tests/health/test_hidden_faults.py`.

**Cost.** The order now depends on the processing sites' clocks, which `doctor` checks. See also K132.
