# K130: `subscribe --timeout` did not save the cursor of its last batch

**Found by.** An independent tester.

**Symptom.** The command exited with status 0, and the next run repeated that batch.

**Cause.** A timeout that expired while the batch was written cancelled the write of the cursor before its thread had
started.

**Fix.** The timeout applies only to the wait for the next batch. In the library, a cancellation no longer cancels the write.

**Test.** `tests/client/test_subscriber.py::test_cursor_is_written_although_its_commit_is_cancelled`.
