# K63: images waited for their partner although a path was up

**Found by** a review. The manual listed the waits as limits.

**Symptom.** Images that named `base` got no batch while `base` was dead, although the summit reached `main`.

**Cause.** Changing the partner of an ID was unsafe before the [vote log](k48-two-batches.md).

**Fix.** A processing site that has had contact with the summit, and none with the other site, for four link timeouts proposes that site's images with
itself as the partner. It counts only votes of releases that keep a vote log, so a rolling upgrade stays safe. It prepares only when it has a value, because
each promise adds a log entry that can cause a later wait.

Heartbeats name the sites that their sender does not hear, so a one-way cut between the summit and the partner counts as an absence too. We rejected a takeover
of any image that is overdue, because a slow backlog would give many IDs both partners.

An image without a partner, as from `--resubmit`, may have votes from release 0.4, which no log records. Only ledgers that are synchronized with the absent site vote on
it. Whichever two sites committed it, one of them is in the new quorum, and has either kept its vote or read it from the other.
The commits of release 0.4 end with the upgrade, so a ledger of a processing site needs only one synchronization. It records its decisions and open IDs at that time, and
after a restart votes on any other ID if it still has those decisions (`tests/publication/test_baseline.py`).

**Tests.** The last six in `tests/publication/test_outage_restarts.py`. The simulator no longer excuses an image for naming the absent site.

**Cost.** Such an image waits about 10 s, or 30 s without a partner, because the quorum of all three sites does not depend on the vote logs. If the summit restarts after it has voted on an open ID with both partners, that ID needs both.

**Remaining.** Each of these states equals one in which the absent site has committed the ID. Each is an expected failure in `tests/publication/test_open_faults.py`.

| Wait | Attempt | Outcome |
| --- | --- | --- |
| The summit has voted on the ID with the absent partner, and has restarted since. | The log numbers the votes on each ID and names the register's state after the last. A register in that state needs no synchronization. | It ends the wait. But a host that is restored to the time between its promise and its acceptance is in the same state, and then gives two batches. That interval is the image's whole processing time. Rejected. |
| The summit's vote logs are new. | None is possible. | A new host holds only its bundle, so it cannot know whether a predecessor committed the ID. The seeded bug `trust-absent-log` gives two batches. |
| The image has no partner, and the summit has restarted during the absence. | The summit trusts its log, as for an image with a partner. | It ends the wait. But an image that is resubmitted to a restored host then gets two batches. Rejected. |
| The image has no partner, and the reachable site has new hosts, or has lost a batch from before its first synchronization. | None is possible. | Only the absent site knows what the two committed under release 0.4. |

A rival that names the absent site also waits if the reachable site has restarted, because it equals one that release 0.5.0 has committed there ([K228](k228-inherited-batches-published-again.md)).

The last two tests of `tests/publication/test_vote_log.py` fail with the rejected rules. Images also wait while most summit ledgers are down, but no path is up then.

`polaris simulate --seed 20180` at 39d0d44 was the first of these waits. The summit promised `base` a ballot on `image-2+supp1` 0.2 s after the outage began, and lost
power 0.9 s later. The simulator had looked for votes only under the parent's ID.

## A new vote log, and rivals

**`polaris attest --new-ids`** lets a ledger with a new log vote on the images whose tokens name its process. The operator states that no such token is the second of its ID. The ledger is then like a restored host,
whose log is complete but lacks entries. The statement about disks could not serve, because it is false for a replaced host. Earlier images and `--resubmit` still wait.

We added the statement to the exhaustive model of the summit's rollback, as a step that is possible whenever it is true.

| Ledgers at summit, base and main | Faults | Result |
| --- | --- | --- |
| 1, 1, 1; three orders of two ballots | Unlimited losses and restarts | No violation in 12.0 million states |
| 3, 1, 1 | One loss; one restart; one replacement | None in 5.9 million |
| 1, 3, 1 | Two losses | None in 4.8 million |
| Three ballots; 3, 1, 1 with two faults | | Four searches timed out without one, after 35 to 288 million |
| 1, 1, 1, with a false statement | One loss | The committed value is lost. |

The model has no growth of a site, which counts as a loss. The tests are `test_attestation_of_new_ids_releases_only_the_images_of_the_running_summit`, and one on real processes in `tests/node/test_replicated_ledgers.py`.

**A rival no longer waits for release 0.5.0** if its manifest or the winner's names incarnations, which only 0.7.0 and later write. The later of the two commits then obeyed the vote log, so no record of the
cluster's history is needed. The expected failure in `tests/simulation/test_inherited_split.py` passes. That file's other test now omits the incarnations, as 0.5.0 did.
