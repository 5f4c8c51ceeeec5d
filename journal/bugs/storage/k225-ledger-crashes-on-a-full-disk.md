# K225: a summit ledger that restarted on a full disk crashed

Found by an independent tester. It exited with `StorageFullError` from a read, up to three times in a row.

**Cause.** Copying decisions queues a `CREATE TABLE`, for which sqlite3 opens no transaction. Each query applied it, which committed it at once and failed.

**Fix.** Queued writes always run in an explicit transaction, so they stay in memory until a commit succeeds.

**Test.** `tests/storage/test_database.py::test_queued_table_creation_does_not_fail_a_query_on_a_full_disk`.
