# K48: two batches for one ID after the loss of the summit's disks

**Found by** a review. The manual admitted it as an "assumption about rivals".

**Symptom.** An ID committed with `main`, the summit lost its disks in an ocean outage, and a second camera's exposure under that
ID committed with `base`. The gateways of the two sites differed for good.

**Cause.** Quorums with different partners overlap only at the summit, and a summit ledger voted with `base` as soon as it had
caught up with `base` alone.

**Fix.** Each summit ledger keeps a [vote log](../../../docs/commit.md#the-vote-log) outside its data directory. It votes with one partner
only if it has read the other's votes since its start, or if the log shows that it never voted on the ID with the other.

| Option | Outcome |
| --- | --- |
| Catch up with both sites after every start | Rejected: a power cut in an ocean outage would stop all alerts. |
| A checksum in each entry, and one sync | Rejected: a truncated file, or bit rot in the last entry, looks like a torn append and loses a vote silently. |
| A bitmap of fixed size | Rejected: after a rebuild with ten years of IDs, 16 MB would make 3% of new images wait. |
| 8-byte digests, then a header with their size and checksum | Chosen. It costs two syncs. |

**Tests.** `tests/publication/test_vote_log.py`, `tests/runtime/test_digest_log.py`, the upgrade from 0.5.0 in
`tests/deployment/test_upgrade.py`, and four counterexamples of the simulator, whose random schedules no longer keep rivals and summit
losses apart. The log masks three older seeded bugs, so those now also disable it.

**Cost.** Two syncs for each image at each summit ledger, normally during prepare, and 8 bytes of disk and memory. A summit whose logs are
new waits once for both `base` and `main`. A summit ledger that cannot write `credentials/membership/` does not vote.

**Remaining.** If the log itself is rolled back, the ledger's state equals that after a harmless restart. Any rule then either
commits the rival or blocks every backlog in an ocean outage.

That needs no rival. A site that [replaces an absent partner](k63-absent-partner.md) also gives an ID both partners: an image names `base`, commits with `main` while `base` is down, and
commits again if the summit's host is rolled back and then reaches only a `base` that has heard from nobody. The summit and `base` are then exactly as after a power cut in an ocean outage. The
reverse order fails too, and both are expected failures in `tests/publication/test_open_faults.py`.

| Rule against that trigger | Outcome |
| --- | --- |
| A summit ledger that has not been synchronized with a site since its start refuses to replace that site. | Tried. It closes only the order in which `base` commits first, because in the other the second ballot has the named partner. After any restart of the summit, the backlog, the images of its first 2 s and every late file would wait without limit for a dead site. |
| It also refuses the named partner for an image from before its start. | It closes both orders, and blocks the backlog after a power cut in an ocean outage. |
| No site replaces a partner. | It closes both orders, and images wait without limit for a dead site, as in release 0.5.0. |

None is adopted. Each causes waits after ordinary faults and leaves the trigger with a rival, while deleting the log after a restore prevents all three triggers.

The second rule was adopted later, with an attestation that ends its wait: [a summit host that returns to a snapshot](../../decisions/summit-rollback.md).
