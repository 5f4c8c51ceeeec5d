# K250: an emptied site makes a gateway current too early

Found by a review of a recorded history. It is open.

**Symptom.** `base` published in an ocean outage, and restarted with erased disks 2 s before the links healed. A search at `main` then omitted four
batches without a warning. The gateway delivered them about 2 s after the heal.

**Cause.** An advertisement between two voting sites is evidence, because they include a site of every quorum (K67). That fails if one of them has
lost its disks. The error lasts until `main` hears from `summit`, or `base` has refilled.

**Attempts.** None is built. An advertisement could count only once its sender has recovered from `summit`. A ledger cannot tell a restart from a
rollback, so every search would then have a warning after both sites restart while `summit` is absent. Counting a voter's unfetched batches would
shorten the error, but lets a batch that no node has block searches for ever (K67).

**Test.** `tests/publication/test_replication.py::test_gateway_is_not_current_by_the_advertisement_of_an_emptied_site`, which is expected to fail.
