# K38: two manifests moved one file back and forth

Found by an independent tester. After a retry to an emptied summit, idle sites deleted and copied saved files without end.

**Cause.** Placement was decided for each manifest, and the retry had other placement indexes.

**Fix.** The manifest with the lowest sequence number defines a file's placement (`ledger/shared_files.py`). No rule describes the
other manifest's shares then, so the ledger compares them file by file. The jobs of one object alternate, because a query cancels
a pending release. Eviction releases all manifests of an image together. Keeping the file on both relays was rejected, because
neither manifest would ever count as placed.

**Test.** `tests/simulation/test_shared_files.py::test_idle_sites_stop_moving_files`.

**Cost.** A catalog query for each step of a move.
