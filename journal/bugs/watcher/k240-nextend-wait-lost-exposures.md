# K240: The wait for announced extensions lost exposures

**Found by.** An independent tester.

**Symptom.** Complete files of one detector kept their mosaic's `NEXTEND`, and their paths were reused every 20 s. Only the last
exposure was archived, and nothing was logged.

**Cause.** The fix of K216 treated such a file as incomplete for 30 s, so it was neither read nor spooled.

**Fix.** That wait is removed. The file cannot be told from the prefix of a mosaic, and a lost exposure is worse than repeated alerts.

**Cost.** This reopened K216, whose present wait keeps a copy of the file.

**Test.** `tests/client/test_watch_encodings.py::test_file_with_a_larger_nextend_is_submitted_before_its_path_is_reused`.
