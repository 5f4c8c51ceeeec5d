# K118: The cursor passed batches that were still in a pipe

**Found by.** An independent tester.

**Symptom.** After a kill of `subscribe --cursor-file FILE | READER`, ten of twelve batches were never delivered.

**Cause.** The cursor was saved after the write, and a pipe holds 64 KiB.

**Fix.** With a cursor file, the command saves the cursor only when the pipe is empty.

**Test.** `tests/end_to_end/test_subscribe_commands.py::test_cursor_does_not_pass_a_batch_that_is_unread_in_a_pipe`.

**Cost.** A parent process must read the output before it waits for the exit. No writer can know what the reader has read and
not yet handled.
