# K84: An unsealed image had no files and no deadline

**Found by.** An independent tester.

**Symptom.** It showed 0 files and 0 B, raised no `publication_stalled`, and did not name a full summit as its cause.

**Cause.** These figures came from manifests, which an unsealed image lacks.

**Fix.** The details add the unsealed files, stalled submissions count as overdue, and the waiting reason consults the space
grants.

**Test.** `tests/health/test_hidden_faults.py`.

**Cost.** None.
