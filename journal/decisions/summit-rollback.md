# A summit host that returns to a snapshot

**Problem (K48).** The [vote log](../bugs/commit/k48-two-batches.md) protected against the loss of a data directory, but a restored host
brings its old log with it. One camera sufficed: an image commits with `main`, the summit returns to a snapshot, and `base`, which has heard
nothing, commits it again. The manual told operators to delete the log after a restore, which is a note and no fix.

## Options

| Option | Outcome |
| --- | --- |
| Synchronize with both sites after every start | Safe, but a power cut in an ocean outage stops all alerts. |
| A witness of the takeover at `base` | Two batches in the model: `main` has no witness when `base` commits first. |
| No site replaces a partner | Images wait without limit for a dead site, and rivals still split. |
| **The token names the summit's incarnations** | Chosen. Only images from before the restart wait, and an operator can release them. No added sync or round trip, and at most 48 bytes a request. |

The rule made three mechanisms unnecessary: ballots of all three sites, the baseline of the processing sites, and the filter for
summit ledgers without a log. An image without a token now commits at once in an ocean outage, where it waited for half of the deadline.

## Decisions that the model did not make

- **The log keeps its format.** Entries still have the partner as a prefix, and the rule reads both prefixes. A log of 0.6.0 thus stays
  complete, and an upgrade during an ocean outage does not stop new images. Plain IDs would have needed a third look-up or a rebuild.
- **"Lacked the ID at the start" costs no memory.** The digest buckets are append-only, so their initial lengths suffice. A set of new IDs
  would have grown by 1.9 million strings a day of outage at 22 images a second.
- **Several manifests of one ID: the intersection.** Two watchers can declare one exposure with different tokens. The union is also safe
  inside the fault model, but the intersection closes the residue whenever the proposer has seen the first manifest, and it adds no unlisted wait.
  It masked four older counterexamples, whose proposer now restarts before it gets the rival.
- **A ledger with a new log refuses an attestation.** "No host was restored or emptied" is literally true after a summit has grown, and the two added
  ledgers would then have been a majority without the first one's votes.
- **Ballots of all three sites from 0.6.0** still arrive during a rolling upgrade, because `main` is upgraded before `base`. A new ledger
  treats one as a ballot of its own site. `supports_vote_log` and `protocol_version` stay on the wire as constants, because 0.6.0 reads them.
- **Waiting images held the credits of new ones.** With the window of open images, those from before the restart kept every credit for 60 s. Summit
  heartbeats now name the ledgers that await a site, so a processing site returns those credits. The same field lets every ledger's status name the
  command; before, a summit ledger that had not restarted knew no reason. Late images are not exempt, because that would open the whole backlog: behind
  a full window of waiting late images, another late one gets a credit only when theirs expire.
- **The batch record is restored too (K403).** The gateway of `base` was current without a batch that the summit had committed with `main`. I first
  listed that as irreducible, because the state equals that after a restart. But here the safe answer, "incomplete", breaks no promise, so a summit ledger now
  trusts its record only after an attestation. Streams continue on partial evidence.
  At first `base` and `main` still trusted theirs, so a restored host there hid a batch during a summit outage. The rule now holds for every voter, and
  `polaris attest --site` serves those sites. The other processing site cannot vouch instead, because it may have missed the last commit before the outage.
  Nor can the site's gateway, which may share the host. Ocean outages are unaffected: `base` recovers from the summit. Distrust alone satisfied four older
  tests of the record, so they now attest first.

## Evidence

All runs were on a shared machine.

| Check | Result |
| --- | --- |
| `polaris simulate --host-rollback` at 6e4c285d, seeds 0 to 101,999 | No violation, with 133,433 rollbacks of summit hosts. It takes 4 minutes on 32 cores. |
| `polaris simulate --scope commit`, seeds 100 to 1,099 | No violation, with 208 rollbacks of summit hosts. |
| The same generator ported to 4434a9d, seeds 0 to 999 | 337 schedules give two batches, and nothing else fails. With one token for each ID, 291 do. |
| Seeded bugs, seeds 0 to 299 | `no-freshness` fails 108, `freshness-only-for-main` 52, `missing-token-is-fresh` 25 and `no-vote-log` 3. `one-named-sibling-suffices` and `rebuild-only-new-log` fail none, and have only their scripts. |
| The audit's phase `host-rollback`, 14 nodes | Passes. With the nodes of 4434a9d, both of its restored images get two batches. |
| Exhaustive model with an upgrade from 0.6.0 in any order, one ledger a site, two ballots, unlimited restarts and losses | No violation with one token (3.7 million states for each order of the partners), a second token (10.2 million each) or a ballot of all three sites (15.3 and 12.0 million). |
| The same with three summit ledgers, one token and one loss | No violation (171 million states). |
| The same model, if a token of 0.6.0 counts as fresh, or its log is ignored | Two batches. |

The model restores only hosts that are already upgraded. A snapshot with release 0.6.0 has that release's fault.

A general commit schedule costs 0.2 s of CPU time and restores a summit host in about a fifth of the seeds. `no-freshness` survived its first 150 seeds, because
the second partner usually knows the first manifest or the batch. The dedicated schedule costs 0.07 s, because it stops the absent site and the archive and ends a phase with its last commit.

## What remains

- An ID that gets a second token after a rollback, which now includes a second watcher that first declares an exposure afterwards.
- The log grows by 8 bytes an image in memory, which is 15 MB a day at 22 images a second, and each start scans every decided ID twice.

`tests/publication/test_open_faults.py` has the first as an expected failure.
