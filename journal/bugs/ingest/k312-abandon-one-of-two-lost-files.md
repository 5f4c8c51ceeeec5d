# K312: `abandon` of one of two lost files waited until its timeout

**Found by.** An independent tester. It is a gap in the fix of K229.

**Symptom.** The command neither exited with 1 nor named the other file as lost.

**Cause.** The replacement manifest lists the other file, and no search for that manifest had failed yet, so the reply had no `lost_files`.

**Fix.** The reply also has the files that were lost before the abandonment, and that it has not given up.

**Test.** `tests/simulation/test_abandoned_losses.py::test_reply_to_an_abandonment_names_the_other_lost_file`.

**Cost.** None.
