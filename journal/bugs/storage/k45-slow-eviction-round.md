# K45: eviction never finished if a round took over 480 s

Found by a review. In the simulator, replies that took longer than the limit never freed space.

**Cause.** The timeout of a round doubled only up to 480 s.

**Fix.** It has no upper limit. So that a lost message does not cost such a long round, the request is repeated every 480 s, and a
ledger ignores a request that it is still serving.

**Test.** `tests/simulation/test_small_disks.py::test_eviction_finishes_however_long_the_verification_takes`.

**Cost.** The evidence of a slow round is as old as that round. The current receipts are still checked at the release.
