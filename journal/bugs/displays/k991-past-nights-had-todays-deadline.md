# K991: `report` judged past nights by today's `deadline_s`

**Found by** a review, as a lead.

**Cause.** `evaluate_images` compared the recorded latency with the configuration. A lower deadline made on-time images late, and a higher one made late images unknown.

**Fix.** A delivery record has the deadline that applied, and its verdict comes first. The field is optional, and a gateway accepts the echo of a 0.7.0 ledger, which lacks it.

**Limit.** A late record of release 0.7.0 has no deadline, so it still becomes `unknown` if today's deadline exceeds its latency.

**Test.** `tests/client/test_report.py::test_past_night_keeps_its_deadline`. Another test there had an on-time record of 30 s for a deadline of 20 s, which no gateway writes, and now has a late one.
