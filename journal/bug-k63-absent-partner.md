# K63: images waited for their partner although a path was up

**Found by** a review. The manual listed the waits as limits.

**Symptom.** Images that named `base` got no batch while `base` was dead, although the summit reached `main`.

**Cause.** Changing the partner of an ID was unsafe before the [vote log](bug-k48-two-batches.md).

**Fix.** A processing site that has had contact with the summit, and none with the other site, for four link timeouts proposes that site's images with
itself as the partner. It counts only votes of releases that keep a vote log, so a rolling upgrade stays safe. It prepares only when it has a value, because
each promise adds a log entry that can cause a later wait.

**Tests.** The last three in `tests/publication/test_outage_restarts.py`. The simulator no longer excuses an image for naming the absent site.

**Cost.** Such an image waits about 10 s. If the summit restarts after it has voted on an open ID with both partners, that ID needs both.

**Remaining.** No rule removes these waits, because each state equals one in which the absent site has committed the ID:

- The summit has voted on the ID with the absent partner, and has restarted since.
- The summit's vote logs are new.
- The summit is unreachable.

An image without a partner, as from `--resubmit`, also still waits for all three sites. Nothing records whether its ID has votes from release 0.4.
