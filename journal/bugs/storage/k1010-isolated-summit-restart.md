# K1010: an isolated summit made no second copy after its ledger's restart

Found by an independent tester, also in release 0.7.0. In an ocean outage with a full `base`, an image was saved, the summit was cut off, and its ledger restarted.
The loss of one relay at each site 70 s later took 4 of 16 files, and `status` had given no warning.

**Cause.** The summit copies only saved objects, and read that from the other sites' inventories, which live in memory. After the restart, no object counted as saved.

**Fix.** Until every other site has sent an inventory to the process, each object that is older than the process counts as saved.

**Rejected.** A stored set of saved objects. It is lost with the ledger's disk, and its write would have to precede every "saved".

**Cost.** After such a restart, the summit also copies its unsaved backlog as far as space allows, and reports those copies as missing otherwise. They are released before any file is refused.

**Test.** `test_isolated_summit_copies_saved_images_after_a_ledger_restart` in `tests/simulation/test_second_copies.py`, for a restart and for a lost catalog.
