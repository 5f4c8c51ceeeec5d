# K139: `base` evicted new images and kept older ones

Found by an independent tester, after the summit's sealing ledger had changed and changed back.

**Cause.** Eviction took sequence order as age, but the epochs of two running ledgers overlap in time. So did the release to a bucket for
lack of space.

**Fix.** Both merge the epochs by readout time.

**Test.** `tests/simulation/test_small_disks.py::test_eviction_follows_the_readout_times_across_epochs`.

**Cost.** A selection reads one manifest of each epoch that the site stores.
