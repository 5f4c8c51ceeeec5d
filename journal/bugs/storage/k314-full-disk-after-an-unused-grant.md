# K314: `status` called an empty disk full

**Found by.** An independent tester, once. A unit test reproduces the cause that the code suggests; the tester's run was not repeated.

**Symptom.** `status ID` of a partial image said that the summit refuses uploads, with 69 GB free.

**Cause.** A grant that ended unused looked like a refused request for 5 s.

**Fix.** An image waits for space only if a request has been refused since its grant ended.

**Test.** `tests/ledger/test_space_grants.py::test_object_whose_grant_ended_unused_waits_for_space_only_after_a_refusal`.

**Cost.** None.
