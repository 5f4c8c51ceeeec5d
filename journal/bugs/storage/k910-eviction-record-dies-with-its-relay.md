# K910: a dead relay's evicted images were fetched again

A lead from a review, reproduced in the simulator. It may explain why `base` once evicted images three or four times after faults.

**Cause.** Any share query, also the scrubber's, ends the eviction record at a relay without a share. A small image's record then exists only at its owner. When that died, the image was neither held nor evicted.

**Fix.** Every second, the active ledger sends each relay the evictions that it lacks, except those of which the site has a file. Keeping the record at a query was rejected: after a refill, a lost file would look evicted.

**Cost.** One notice and commit a second at each relay while the scrubber reads small evicted images.

**Test.** `tests/simulation/test_eviction_records.py`.
