# K774: One wall clock ended an embargo (fixed)

**Found by.** An independent tester. A step of 81 hours at `main` served files and cutouts under an embargo of 80. A summit that was 2 hours behind recorded a start that had already expired everywhere.

**Cause.** `is_visible` compared `time.time()` with a start that was one reading of the summit's clock.

**Fix.** Both use the clocks of all sites: see [the decision](../../decisions/embargo-clock.md). If the node's own clock has passed the end, the 403 says that the other sites do not confirm it.

**Tests.** `tests/programs/test_embargo_clock.py`.
