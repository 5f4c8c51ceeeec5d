# K282: a summit ledger that resumed from a pause reported an added file as saved

Found by an independent tester.

**Symptom.** One of three summit ledgers was paused for 2 to 3 s. A camera added a file to a saved image at another ledger. Its wait without
`compares_digests=1` reached the first as that resumed, and returned "saved" while only the summit had the file.

**Cause.** The ledger had missed the declaration and the manifest, and its inventories of the other sites had not expired yet.

**Fix.** Such a wait gets a milestone only after a sibling has sent an inventory since the wait began, and the ledger has all the manifests of
that inventory. After a pause or a reconnection, the inventory must be 0.25 s newer, so that the sibling's open submissions precede it. Without
`compares_digests=1`, a declaration for a sealed image also needs a sibling's copy (K262).

**Not covered.** An abandoned file that is uploaded with an old ticket, to a host that is cut off from both others, is K331.

**Test.** `tests/node/test_own_files.py::test_resumed_ledger_does_not_report_an_image_with_an_added_file_as_saved`.

**Cost.** With three summit ledgers, such a wait takes up to 0.5 s longer, which is the interval of their heartbeats.
