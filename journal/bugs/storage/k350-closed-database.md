# K350: A relay crashed on a closed database

**Found by.** An independent tester, at e4ab00d, beside K349.

**Symptom.** After its file system failed, a relay ended with `InvariantError: Cannot operate on a closed database`.

**Cause.** `Database.discard` closed the connection, and then raised OSError when it could not move the file aside. The caller took that for a postponed commit and kept the connection.

**Fix.** `discard` reports the loss in either case. The relay withdraws its claims, and empties the catalog when it can open it again.

**Test.** `tests/storage/test_file_store_corruption.py`, `test_lost_catalog_that_cannot_be_moved_aside_is_rebuilt`.

**Cost.** None.
