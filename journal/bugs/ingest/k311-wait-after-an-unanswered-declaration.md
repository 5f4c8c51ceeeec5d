# K311: A wait after an unanswered declaration succeeded for the earlier exposure

**Found by.** An independent tester, from the code of K270's fix. A test then reproduced it on real nodes.

**Symptom.** A coordinator retook a saved ID, and `declare_object` timed out. Its next `wait_for_milestone` returned "saved".

**Cause.** Only the reply to a declaration tells the client which files precede it. Without one, the wait skipped that check, or used no declaration at all.

**Fix.** The client remembers the arguments of a `declare_object` until it succeeds. `wait_for_milestone` and `abandon_files` first repeat that call.
This replaces the fix of K270.

**Test.** `tests/node/test_own_files.py::test_wait_after_an_unanswered_declaration_is_not_told_saved`.

**Cost.** None beyond that of K270.
