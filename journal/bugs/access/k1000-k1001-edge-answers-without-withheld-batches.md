# K1000, K1001: An edge gateway answered a member as complete without the withheld batches (fixed)

**Found by.** An independent tester. Both came from this round's fix of K923, so no release has them.

**How they showed.** A member's search at an edge site returned 200 without a warning, and lacked a private image. That happened while the edge still ran 0.7.0 or had a newer configuration than its source (K1000),
and for good after a table was relaxed, or for the operator if a program had no table (K1001).

**Cause.** The source withheld batches by their recorded terms and its own configuration. The edge refused tokens by its current tables, and was never told what it lacked.

**Fix.** Each advertisement has the terms of the withheld epochs. The edge answers 503 to any token that may see one of them, and ends its streams with that status. Terms apply as long as their sender's evidence does.
An edge of 0.7.0 ignores the field, so it gets no evidence of completeness while anything is withheld.

**Rejected.** Sending everything to an edge of 0.7.0, or listing the withheld batches as unfetched: any edge could claim that release, and get the batches or their number.

**Cost.** An edge learns which programs have private images, but not how many. An edge of 0.7.0 is not current for any token from the first withheld batch until its upgrade, so edge sites are now upgraded first.

**Tests.** `tests/programs/test_withheld_batches.py`. The tester's two scripts pass on real processes, each with both variants.
