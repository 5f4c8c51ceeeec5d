# K63: images waited for their partner although a path was up

**Found by** a review. The manual listed the waits as limits.

**Symptom.** Images that named `base` got no batch while `base` was dead, although the summit reached `main`.

**Cause.** Changing the partner of an ID was unsafe before the [vote log](bug-k48-two-batches.md).

**Fix.** A processing site that has had contact with the summit, and none with the other site, for four link timeouts proposes that site's images with
itself as the partner. It counts only votes of releases that keep a vote log, so a rolling upgrade stays safe. It prepares only when it has a value, because
each promise adds a log entry that can cause a later wait.

Heartbeats name the sites that their sender does not hear, so a one-way cut between the summit and the partner counts as an absence too. We rejected a takeover
of any image that is overdue, because a slow backlog would give many IDs both partners.

An image without a partner, as from `--resubmit`, may have votes from release 0.4, which no log records. Only ledgers that are synchronized with the absent site vote on
it. Whichever two sites committed it, one of them is in the new quorum, and has either kept its vote or read it from the other.

**Tests.** The last six in `tests/publication/test_outage_restarts.py`. The simulator no longer excuses an image for naming the absent site.

**Cost.** Such an image waits about 10 s, or 30 s without a partner, because the quorum of all three sites does not depend on the vote logs. If the summit restarts after it has voted on an open ID with both partners, that ID needs both.

**Remaining.** No rule removes these waits, because each state equals one in which the absent site has committed the ID:

- The summit has voted on the ID with the absent partner, and has restarted since.
- The summit's vote logs are new.
- The image has no partner, and the summit or the reachable site has restarted during the absence. Nothing records whether its ID has votes from release 0.4.

Each is an expected failure in `tests/publication/test_open_faults.py`. Images also wait while most summit ledgers are down, but no path is up then.
