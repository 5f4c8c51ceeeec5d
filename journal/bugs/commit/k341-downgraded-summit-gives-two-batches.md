# K341: One image got two batches after the summit returned to release 0.5.0

**Found by.** An independent tester.

**Symptom.** `main` committed an image for its absent partner `base`. The summit's host then returned to a backup from before its upgrade, in an
ocean outage, and `base` committed the image again. The gateways served different digests.

**Cause.** Only a ballot that replaces a partner required a vote log. The partner's own ballot counted a summit ledger without one, although
that ledger's predecessor had voted in the other ballot.

**Fix.** A processing ledger counts the vote of a process without a vote log only after a catch-up with the other processing site that began after
the first message of that process. No ballot for an absent partner counts such a process, so that catch-up finds each one that it has forgotten.

**Rejected.** Recording that the summit once had a log, and refusing its votes from then on. A downgrade would stop every image, and a new host would lack the record.

**Test.** `tests/publication/test_summit_downgrade.py`.

**Cost.** While the summit runs release 0.5, a restart of it or of the partner needs the other processing site once. `status` names that wait.

**Limit.** If the partner is downgraded too before it has the other site's batches, no node of this release takes part. The manual gives the order.
