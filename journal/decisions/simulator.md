# The deterministic simulator

## Problem

Runs on real processes cover hundreds of faults. The defects that matter need three or four faults within a second, so we
needed about 100,000 schedules of the production state machines, in Python.

## Cost

| Scope | Events per schedule | Core-seconds per schedule |
| --- | --- | --- |
| Whole system | 4,700 | 0.21 to 0.24 |
| Commit only | 1,150 | 0.03 to 0.04 |

Files have sizes and block ranges but no bytes, messages are not encoded, and ticks are 0.25 or 0.5 s apart. The
commit-only scope replaces custody with a small stand-in. It found every defect in [voter-recovery.md](voter-recovery.md).

## Checking "two copies" while faults destroy copies

Checking only that one copy remains would miss an eviction that leaves one. The checker requires two, and counts a copy
that a fault destroyed until it is repaired. The injector damages one site at a time.

## Can the checks fail?

| Seeded bug | Random schedules that detected it |
| --- | --- |
| Custody signal before sync | 20 of 20 |
| Publish before commit | 50 of 50 |
| Eviction with one other copy | 0 of 500 at first, then 7 of 500 |
| Vote before recovery | 32 of 2,000 |
| Merge without bytes | 9 of 500 |
| Incarnation as a counter | 8 of 1,000 |
| Stamp without a token; own promise last; fixed first ballot | 0 of 1,000 each |

We expected short full-disk faults to exercise eviction. They evicted 24 files in 300 schedules. Some schedules now give
`summit` or `base` a small disk throughout, which evicted 4,318 files in 10,000. The last row shows the limit of random
search, and is why the eleven counterexamples are scripts.

The first script for "own promise last" passed with the bug too: `base` starts no competing ballot before it has a result,
so withholding its results withheld its prepare. The script now delays the promise. Each script is tested to fail with its
bug.

## Findings in custody

A summit that had lost its disks and knew only the manifest of an image's stragglers refused the camera's retry as a
conflict, and the image never got a batch. It now seals the image again.

The first run also had 18 failures in 300 schedules that were the simulator's own: its relay driver ignored a new field of
an instruction. The drivers are written twice, so they can diverge.

## Campaigns of release 0.5

| Commit | Schedules | Result |
| --- | --- | --- |
| a03c7ba | 10,000 whole-system, a quarter with an extra fault | 13 missed P4: see [reference-resolution.md](reference-resolution.md) |
| b134e79 | 100,000 commit | No violation |
| b134e79 | 10,000 whole-system | 4 missed P4, from two faults of the product and one of the simulated camera |
| b31a3bd | 10,000 whole-system, and 10,000 commit | No violation |
| 98c6a0d | 10,000 whole-system, and 100,000 commit | No violation |
