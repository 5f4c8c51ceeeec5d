# K270: a wait after a refused declaration succeeded for the earlier exposure

Found by a review, when a check that the fix of K193 had removed from a test was restored.

**Symptom.** A coordinator retook a saved ID, and `declare_object` raised an error. Its next `wait_for_milestone` returned "saved".

**Cause.** The client remembered only declarations that the summit had accepted, so the wait checked the earlier one, or none.

**Fix.** The wait first repeats a declaration that has failed (K311).

**Test.** `tests/node/test_own_files.py::test_coordinator_that_reuses_an_id_at_once_is_not_told_saved`, with and without an explicit `camera_id`.

**Cost.** To wait for the earlier exposure after a refusal, a client declares that exposure again.
