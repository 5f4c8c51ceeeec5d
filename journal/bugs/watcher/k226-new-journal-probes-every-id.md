# K226: A watcher with a new journal tried every earlier ID of a reused path

**Found by.** An independent tester.

**Symptom.** With `cur` to `cur+1000` in the cluster, the watcher had reached `cur+505` after 70 s. The camera had overwritten the exposure by then.

**Cause.** Only the journal chose the next ID, and each taken one cost a declaration, a conflict and a scan.

**Fix.** After a conflict for a numbered ID, an exponential search of the summit's statuses finds the last taken number. The journal continues after it.

**Cost.** A number of status requests that is logarithmic in the taken IDs, once for each reused path.

**Test.** `tests/client/test_watch_reused_paths.py::test_new_journal_skips_the_ids_that_a_reused_path_has_had`.
