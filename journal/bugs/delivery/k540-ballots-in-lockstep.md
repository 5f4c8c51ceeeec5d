# K540: an overloaded site committed nothing for up to 40 s after a ledger's restart or death

## Cause

The simulator reproduced it with 4 ms an event, a burst of single-file images, an ocean cut and a killed ledger of `base`. Counting the messages by type showed four causes.

1. **The image window did not bound the ballots.** A candidate from `main` starts one, and `main` has its own window. `base` had a window of 8 and 60 ballots.
   A queue serves them in turn, so all pass each of the four rounds together, and none commits until the last round.
2. **Siblings preempted a proposer that was only slow.** They waited at most 2 s behind an active replica that sent accepts, and not at all behind one that was still preparing.
   With three ledgers, `base` sent 1,200 prepares in 5 s and committed nothing for 20 s.
3. **A new process had windows of 64 fresh and 64 late images,** and no lag yet.
4. **Timeouts ignored the pause between steps.** The lag is a minimum, so it was 0 while every hop waited up to 150 ms. On saturated cores, an image cost 14.6 prepares
   and 13.9 commit notices, where 8 of each suffice.

## The fix, and the attempts before it

Batches in each 5 s from the kill on, with three ledgers a site. The capacity is about 17.

| Version | Batches | Drained after |
| --- | --- | --- |
| Before | 0, 0, 0, 0, 2, 60, 17, 28 | 85 s |
| As many ballots as the image window, and siblings wait for commits | 6, 0, 0, 0, 0, 0, 0, 0, 0, 9 | 130 s |
| A window that grows with each phase and shrinks with each timeout | 10, 14, 16, 21, 14, 13, 6, 0, 41 | 85 s |
| It also shrinks while the ledgers lag; `main` postpones its queries while commits arrive | 9, 12, 17, 19, 16, 15, 20, 10 | 85 s |
| Final: it starts at 64, siblings have 4, instruments share its queue, and a long queue shrinks the image windows | 3, 13, 19, 18, 16, 8, 16, 9 | 90 s |

- The second row was worse than no fix. A sibling's image window had grown to 64 without any lag, so both siblings started 64 ballots at once.
- In the third row the window grew to 49 at a lag of 3 s, because timeouts grow with the lag and so never fired.
- A window that started at 8 split the votes of one step into three syncs on an idle system, and a first-in, first-out queue made another instrument's image late behind a burst. Existing tests found both.
- Throughput is steadier and not higher: the total work is the same. With one ledger a site, the backlog drained after 95 s in place of 85 s, and the first commit came 10 to 15 s after the restart, because
  the ledger first queries its relays about the backlog. The next 35 s had 28, 33, 34, 34, 20, 26 and 19 batches, where they had 2, 0, 0, 95, 43, 34 and 3.

## What remains

On saturated cores the rate during a burst is still well below the capacity while the summit takes the uploads, and again while `main` and `archive` fetch the batches and manifests of an outage.
In a real run on five busy cores, every second of that time went to work that had to be done once. That is K64.

## After the budgets of K64

In the simulator, with one ledger a site, 4 ms an event and 300 images at 20 a second, the first commit after a restart of `base` came after 5.0 to 6.7 s in release 0.7.0, and now after 4.6 to 7.3 s.
The 10 to 15 s did not recur with this load, and nothing was changed for it. The backlog drains in 33 to 49 s instead of 39 to 61 s, and is smaller at the restart.
