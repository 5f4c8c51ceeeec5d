# Committing with the summit and one partner

**Problem.** In release 0.4 any two of the three voting sites could commit. A ledger cannot tell whether its disk is old, so after
a restart it had to read every site that might have voted with it, and a dead sibling or an ocean outage blocked that. Stamps,
witnesses, early uploads and two 20 s waits each narrowed the gap. With three ledgers the promise audit still had 3 to 100 of 200
images late, and 24 without a batch when dead hosts were never replaced. The simulator passed, because it asked the production
code which images were eligible.

**Decision.** Each image names one partner, and commits with the summit and that partner. A restart then needs only the sites that
the image needs anyway. Repeating each request (confirmation) replaces the ordered votes of coordinators and sites, and lets a
catch-up read a majority instead of everybody. `docs/commit.md` has the rules.

## Rejected designs

| Design | Advantage | Reason for rejection |
| --- | --- | --- |
| Only `summit` and `base` vote | No journal and no assumption about rivals. `--resubmit` commits in an ocean outage. | All publication stops while most ledgers of `base` are down. |
| The summit votes with either site, and catches up with both first | No journal. Images in flight survive the failure of `base` or `main`. | A restarted summit stops all publication until it reaches both. |
| A setting that selects one of those two | The operator chooses. | Changing it needs a procedure, and each value keeps its fault. |
| Partners, but a restarted summit reads both sites before it votes on older tokens | It should make rivals safe after a loss at the summit (not checked). | The backlog waits after a restart in an ocean outage. |
| Any two sites, with stamps (release 0.4) | It commits without the summit. | Images in flight wait after restarts in an ocean outage. |
| Any two sites, and a disk that is not empty is trusted | No token. | One rollback yields two batches. |

The price is in the table of waits. Above all, an image that names `base` waits for `base`, and every image waits for the summit.
Release 0.4 also tolerated a lost disk at two sites at once, by waiting for dead hosts.

## Choices in the implementation

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Which replies confirm? | A reply to any later repeat counts for an earlier one. Requests differ only in their number, so that is the delayed delivery of the earlier request. | Counting only the latest request never finishes when replies take longer than the retry interval. |
| How does a proposer vote itself? | By a message to itself, so its sync overlaps those of the others. | A direct call needs a second path, and its sync precedes every request. |
| How do the bytes reach three ledgers? | One recipient forwards them. Requests without bytes show whether it is alive. | Three copies would cross the ocean when `main` is the partner. |
| Who proposes? | The active ledger, and each sibling after a further 0.35 s without a request from it. The tolerated silence grows with the time that the ballot has run. | Waiting for the election costs 0.63 s, and 2 s after a failed sync. With a fixed delay, siblings would preempt a ballot whose votes are only slow. |
| Are decisions copied before batches? | By a replacement, which then votes. See [the decisions of a replacement](#the-decisions-of-a-replacement). | Any other ledger votes before it has either, and its loss ends only with the batches. |
| Where are the registers? | In a preallocated file of blocks. | SQLite can keep free pages, but deletes its write-ahead log on closing, so a ledger that restarts on a full disk could not vote. |
| What if the summit is upgraded first? | A summit ledger with a converted store names no partner until two sites run the new protocol. Release 0.4 then has no quorum. | Refusing to start needs contact with the other sites, and would stop ingest. |

## Wrong guesses

1. *Preallocated registers are enough on a full disk.* The ledger also withheld every message while its catalog could not commit.
   Letting only votes pass worked with one ledger for the first seconds, and failed with three: the site looked unreachable, and got
   no manifest. The messages that bring an image to the pipeline now pass too.
2. *A strict judge of liveness would find faults in the commit.* Its failures in the first 250 whole-system schedules were all waits for
   the reference history: `main` cannot know the newest reference if it and the summit restart while `base` is down.
3. *An idle ledger with a failing disk stops answering probes.* It has nothing to sync, so it would not. It now syncs once in each
   `link_timeout_s`.

## The decisions of a replacement

At first a replacement voted only when it had every batch: 1.5 TB after ten years, so hours in which the site had no spare vote. It now
copies the index rows first, 256 to a request and from a sibling, and votes when it has those of everything that its quorum listed.

| Option | Verdict |
| --- | --- |
| Store a copied decision as a quarantined batch, which is also a row without a file | Rejected. Every catch-up reply lists the quarantined batches one by one, and the restorer would recompute them. |
| Copy only the set of decided sequence numbers | Unsafe. A rival has another sequence number, so a voter needs the image IDs. |
| **A separate table that only the acceptor reads** | Chosen. No other reader of the index sees a third state, and a row is deleted when its batch arrives. |

A joined ledger lists its copied decisions as batches in a catch-up, or a majority of it and a sibling that missed the commit would hide
them. The simulator's budget now ends a replacement at the join instead of the last batch, so random schedules lose further disks in between.
`benchmarks/commit_recovery.py --replacement --committed 146000` copied 146,000 decisions in 19 s on a machine with a load of 65, with both
ends on one core. That extrapolates to eight minutes for ten years.
