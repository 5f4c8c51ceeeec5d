# K265: a ledger that was cut off reported a deleted copy as held

Found by a review of a recorded history with 8 MB relays, in which the checker flagged 11 statuses.

**The record.** Four requests began before the ledger sent the release (three commands of 3 to 4 s, and one request of 0.3 s). The copy existed
during each, so the record does not show a wrong answer. The other seven began 0.1 to 1.3 s after the release, at ledgers that were cut off
from the evicting site. Those answers were wrong. "Saved" was right in all of them, because two other sites had the image.

**Cause.** The files stayed for 1 s after the withdrawal of their receipt (K199). A ledger counts another site's last inventory for 3 s.

**Fix.** The release waits until every other ledger has acknowledged an inventory without the receipt, or until the last one with it has expired.

**Test.** `tests/simulation/test_small_disks.py::test_ledger_that_misses_a_withdrawal_reports_no_deleted_copy_as_held`.

**Cost.** While any ledger is unreachable, each round of up to 16 images frees its space after 4 s instead of 1 s.
