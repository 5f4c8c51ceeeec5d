# K192: A notice for a rival's moved files named the winner's ID

**Found by.** An independent tester.

**Symptom.** The files were saved under `E+rival1`, but the notice named `E`, for which `fetch` returns another exposure.

**Cause.** The journal recorded the declared ID with the saved contents.

**Fix.** It records the ID that the first notice names.

**Cost.** None.

**Test.** `tests/client/test_watch_open_faults.py::test_notice_of_a_moved_file_names_its_rival_image`.
