# K911: a catalog that lost its log claimed deleted files

A lead from a review, reproduced with the store. SQLite ignores a corrupt log, and returns to its last checkpoint without an error. The relay then claimed what it had evicted or released since.
A start checks only the newest 1,000 rows, and evicted images are the oldest.

**Fix.** The summary counts the commits that revoke a claim, and `catalog.current` gets that number before any file is deleted. A start that finds a lower number in the catalog drops its claims, and the ledger has them confirmed again.
The marker of release 0.7.0 is empty, which reads as 0.

**Cost.** An unsynced write of 8 bytes for each such commit. After a downgrade and an upgrade, a relay confirms its shares once more.

**Test.** `test_catalog_that_has_lost_its_last_commits_claims_no_deleted_file` in `tests/storage/test_catalog_recovery.py`.

**A truncated catalog** ends a running node with SIGBUS, because SQLite maps the log's index. The catalogs of three relays and a ledger were truncated on a running cluster. Three nodes exited and were
restarted, every image was saved, and `verify` was clean. That is the crash and restart of the fault model, so nothing was changed.
