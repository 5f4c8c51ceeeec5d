# K760: a gateway that had lost its batch index flagged fresh batches as late

**Found by** the audit: `late=true` at 7 and 10 s of a 60 s deadline, in 2 of 2 runs, after a restart without `batches.sqlite`.

**Cause.** A stored batch's age was only in that index, and only for one boot. Ages travelled only with batches, and a node that has the batch fetches nothing.

**Fix.** An advertisement of the whole set also has the ages of the sender's fresh batches. A restarted node needs that advertisement to become current, so it has the ages
before it accepts subscribers. A node that has recovered an age passes it on in its next advertisements, which covers a reboot of a gateway together with its ledger.

**Rejected,** without measurements: the wall clock, which may have stepped (K137); a request for each batch of unknown age, which adds a round trip to each batch of a replay;
a second copy on disk, which does not survive a reboot either.

**Limit.** If no reachable peer knows the age, or all have release 0.6.0, the batch still counts as late.

**The workers' cache.** A worker kept a batch that it had loaded before a peer answered, and flagged it late for good. The replica now remembers which batches it has served without an age.
When an advertisement supplies one, it hands the batch out again as a fresh one, which replaces the cached one. Not caching such batches was rejected: after a reboot every replayed batch is one.

**Test.** `tests/gateway/test_replayed_age.py`.
