# K780, K781: Requests without limits stalled a ledger or broke listings (fixed)

**Found by.** An independent tester. A reader's 1,000 waits on an embargoed image of 2,000 files stopped all alerts for up to a minute, as did arrivals cursors with 340,000 epochs (K780).
A declaration with `monotonic_time` -1e12 gave its batch a commit time after the year 9999, and every listing of that range then failed (K781).

**Cause.** The ledger built a whole status for each waiting reader in one step, and the event loop decoded cursors outside the feed's share. The clock sample had no range.

**Fix.** `RequestPacer` runs one slice in a step, within a share of the thread, for at most 256 requests. Readers' statuses, their waits and the relays' checks each have one with a tenth, and the feed has a third.
A wait on an embargoed image gets its 403 at once. A cursor has at most 32,768 epochs, and is decoded within the share. Cameras' waits with `includes_status` share one status in a step (K926).
The summit accepts only a monotonic time that this process can have issued. A stored commit time outside the calendar reads as unknown.

**Cost.** A reader's wait returns up to 0.25 s later, and one reader can use all 256 places.

**Tests.** `tests/programs/test_request_limits.py`, and `test_waits_of_readers_are_limited` in `tests/programs/test_cluster.py`.
