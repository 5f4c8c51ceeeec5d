# Matching watch lists with a grid

## Problem

5,000 lists of 10,000 positions in one field cost 10.7 core-seconds a batch, against a target of 2. Two thirds of it was the match: a binary search of HEALPix cells for each radius, and numpy's gathers.

## Options

Microseconds to match one list with 10,000 alerts, in one process on a machine with a load average of 70 to 115. The figures vary by 30% within minutes.

| Option | µs | Commit |
| --- | --- | --- |
| HEALPix neighborhoods behind a distance map (before) | 840 to 1,340 | |
| A wrapping plane grid, in one compiled loop with four nested levels | 780 to 1,050 | b2a2711a |
| A grid that lists each alert in nine cells, in numpy | 1,080 to 1,100, beside 1,120 to 1,240 | 999c764f |
| **A compiled pass over bit masks without branches, then that loop for a sixth of the positions** | 420 to 440, beside 1,280 to 1,340 | 13b4371d |
| The same with one grid for all radii up to 30 arcseconds | The two loops take 290 instead of 370 | 47798784 |

We estimated 150 µs for the first alternative and 300 for the second, by counting instructions. Both were bound by cache misses and mispredicted branches. A mask table four times as large admitted 30% fewer
candidates, and its pass took over twice as long.

The grid wraps around, which answers the earlier objection to a plane: fields that are far apart overlay each other instead of sharing a cell. A field 90 degrees from the first alert is foreshortened, and
by arithmetic costs a few milliseconds a list. The same loop keeps the five nearest positions, which replaced the folding of pairs in numpy. Another loop writes the Avro matches, and took the encoding from about 500 to 300 µs.

With one worker and 500 lists, side by side and before the last row, a batch cost 0.71 to 0.89 core-seconds instead of 1.20 to 1.43. With that row it cost 0.48 to 0.69 instead of 1.00 to 1.39.
That is about 5 core-seconds for 5,000 lists, and still misses the target. We did not measure it on the idle machine.

**The price** is that the fork server loads numba, for about 1 s at each start of a gateway, and 2 s more if the loops are not cached. A load at the first watch list would delay the other streams of that worker.

Not built: one index of all lists of a worker, whose cost would follow the matches. It would copy every list into each worker, and could not be charged to a token.

## Payloads that nobody shares

The shared cache took a copy of every payload. The workers now count the streams of each selector in shared memory, and omit a large batch's payload if there is one. Together with the
[shorter columns](columnar-encoding.md#predicted-fields), 2,500 distinct filters on one worker cost 0.67 to 0.91 core-seconds instead of 0.91 to 1.14, side by side. Omitting small batches too was wrong: a
stream that replays alone leaves encodings for the next one, and a test of that counted 910 encodings instead of 400.
