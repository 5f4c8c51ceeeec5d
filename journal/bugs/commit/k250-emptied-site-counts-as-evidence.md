# K250: an emptied site made a gateway current too early

**Found by** a review of a recorded history.

**Symptom.** `base` published in an ocean outage, and restarted with erased disks 2 s before the links healed. A search at `main` then omitted four
batches without a warning. The same happened after a loss at `main` or at the summit, whenever the other site of the batch's quorum was absent.

**Cause.** An advertisement between two voting sites is evidence, because they include a site of every quorum (K67). That fails if the one site
that they have of a quorum has lost its disks.

**Fix.** Each voter records its set of batches outside its data directory, before it passes on a batch on which it has voted. Until it has recovered from the
third site, it advertises the recorded batches that it lacks, or that it has no record. The advertisement is evidence only if the receiver knows all that either
site lacks. A site with three ledgers needs the records of two, so a ledger that was down during a commit does not hide the loss of its siblings.

| Option | Outcome |
| --- | --- |
| Count an advertisement only once its sender has recovered from the third site | Rejected: after a power cut in an ocean outage, no gateway would be current until `main` returns. |
| An identifier of the data directory | Rejected: it does not show a rollback. |
| Count a voter's unfetched batches | Rejected: a batch that no node has would block searches for ever (K67). |

**Tests.** `tests/publication/test_evidence_after_loss.py`, and `test_gateway_is_not_current_by_the_advertisement_of_an_emptied_site` in `test_replication.py`.

**Cost.** Two syncs for each batch at each ledger that voted on it, before its acceptance. If most ledgers of a site have no record, as after
an upgrade, new hosts or a restart with a full disk, and the third site is absent, searches have a warning until it returns. Streams continue.

**Limit.** A record that is restored with its host equals a current one, like the [vote log](k48-two-batches.md). The command that deletes the log deletes it too.

## A read-only directory

**Found by** an independent tester. In a read-only `credentials/membership/`, a ledger could neither update nor erase its record, and went on voting. The next process trusted the old record.

**Failed attempt.** A ledger ignored a record in a directory that it could not write at its start. If the directory was writable again by then, no disk showed the failed write.

**Fix.** A ledger records a value before it accepts it ([K320](k320-forgotten-acceptance.md)). If it can neither update nor delete its record, it abstains from ballots with a partner, and tries again
every 5 s. Its heartbeats say so. A sibling then becomes active, the other processing site proposes the open images, new images name that site, and `status` names the directory.
A ledger without a record keeps voting, and so does one with a full disk, which can delete it.

**Tests.** `test_ledger_with_a_read_only_record_casts_no_vote_that_a_loss_would_hide`, and the three tests after it. The tester's script, with a read-only mount, now gets no batch in the outage.

**Cost.** Availability. If most ledgers of `base` have a read-only directory, the images that are open wait about 10 s for `main`, and in an ocean outage all alerts wait until the directory is writable.
