# K618: with eight relays a site, each step of a ledger grew with the history

On separate machines at 22 images a second, the active summit ledger went from 0.54 to 0.86 cores in seven minutes. A quarter of its time was in `ReceiptCalculator.update_claims`.

## Cause

A relay claims the images of one set of owners as ranges, so those images need consecutive sequence numbers, and each placement gets an epoch. Two things broke that.

- Eight relays give up to 64 combinations of a summit owner and a processing owner, and only 32 got an epoch. The others alternated in one.
- An epoch was chosen by the first owners alone. The owners of the second copies alternated within it, also with four relays.

Every change of a report then recomputed the receipts from all ranges.

## Fix

- An epoch stands for the first and second owners at every site, and a process has 48.
- A small object has one of 16 placement offsets, where it had 1,024, and a process spreads the images of busy references over at most 24 further indexes.
- The receipts are recomputed only for the objects whose claims changed. Finding those is a symmetric difference of range boundaries, which runs no Python code for each range.

In a model of the summit's claims with eight relays, eleven busy references and a second copy of every image, on a shared machine:

| Images | Ranges before | After | One update before, ms | After |
| --- | --- | --- | --- | --- |
| 1,000 | 2,020 | 272 | 3.3 | 0.2 |
| 10,000 | 19,263 | 272 | 22 | 0.2 |
| 20,000 | 38,381 | 272 | 76 | 0.2 |

Spreading a busy reference over just its two holders would have needed no limit, but used only two relays of the summit.

**Limits.** With more than 16 relays a site, small objects leave some unused. Over 24 references that were registered with the old offsets can still exceed the epochs. Claims that are already fragmented stay so.
The fix has not run on separate machines.
