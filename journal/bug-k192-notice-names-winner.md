# K192: A notice for a rival's moved files names the winner's ID (open)

**Found by.** An independent tester.

**Symptom.** The files are saved under `E+rival1`, but the notice names `E`, for which `fetch` returns another exposure.

**Cause.** By reading, the journal records the declared ID with the saved contents.

**Fix.** None has been tried.

**Test.** `tests/client/test_watch_open_faults.py::test_notice_of_a_moved_file_names_its_rival_image`, which is expected to fail.
