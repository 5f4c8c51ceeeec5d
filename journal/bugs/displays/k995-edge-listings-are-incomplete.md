# K995: an edge gateway's listings are incomplete, and its delivery times reach no report (open)

**Found by** a review of the [decision on edge sites](../../decisions/edge-sites.md).

**Cause.** An edge site has no ledger, and the other ledgers refuse to list objects for it, because it may not serve every program.

**Considered.** The route of pending images, which histories use, could show that a time range has no image without a batch. The listing would still lack `partial` and `missing_file_count`, and would
then call a wrong selection complete. A fix needs a ledger listing that is filtered by the edge site's programs. Delivery times need ledgers to accept records from a host that they do not trust.

**Test.** `tests/end_to_end/test_edge_site.py::test_listing_of_a_current_gateway_is_complete` is an expected failure. The delivery times have no test.
