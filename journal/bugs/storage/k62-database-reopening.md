# K62: a node exited if it could not reopen its database

Found by a review. With a failing `open_database`, `commit` raised an error that no caller handles.

**Cause.** After a full disk, `commit` closes the exclusive connection. If the next open failed, the error handler rolled back the
closed connection.

**Fix.** The commit succeeds, and each later use opens the database again or raises RetryableError.

**Test.** `tests/storage/test_database.py::test_failed_reopening_after_a_full_disk_is_retried`.

**Cost.** None.
