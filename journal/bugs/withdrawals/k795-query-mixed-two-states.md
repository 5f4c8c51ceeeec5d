# K795: a query mixed two states of the store

**Found by** an independent tester. Without any fault, a search that overlapped `reprocess --supersede` had neither batch of an exposure, or both, and was marked complete.

**Cause.** A query read the batches of its snapshot, but three things that could be newer: the withdrawals, which all queries shared; the index files; and the headers that decide repairs and listings.

**Fix.** `WithdrawalIndex` records the sequence number of each withdrawing batch, and gives each query an immutable `WithdrawnImages` for its snapshot. `StoreView` hides the images of an
index file that the snapshot lacks, and `_HeaderView` does so for listings, in which such an image is pending. Searches, light curves, coverage and histories select images only through the view.

**Rejected.** Extending the snapshot to the index files: files are built newest first, so the union could have the second replacement without the first.

**Cost.** One header lookup for each indexed batch that is newer than the snapshot. No format changes.

**Test.** `tests/search/test_snapshots.py`.

**A mistake.** The listing first hid every header outside the snapshot, and so listed a quarantined batch as pending. `tests/gateway/test_isolation.py` showed it. It now hides only batches that became durable later.
