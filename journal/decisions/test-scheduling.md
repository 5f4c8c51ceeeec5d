# Scheduling the test suite

## Problem

The suite took 14.7 minutes on 32 cores against a limit of 15, and the tests that start no cluster must take under three. Both tiers ran
with eight workers, a number that only the clusters need, and files started in alphabetical order.

## Measurements

`pytest -m "not slow" -n 4 --dist loadfile` on four cores of a shared machine:

| Commit | Wall time | Sum of the tests | Longest file |
| --- | --- | --- | --- |
| 00e28522, with an empty numba cache and other work on the same cores | 606 s | 2,284 s | 102 s |
| a95b157a, after the changes below | 402 s | 1,589 s | 71 s |

The two rows differ in their conditions, so their difference is not the gain of the changes. Of 50 cases over 5 s in the first run, fewer than half
were so when repeated. The slowest ones had only compiled the pipeline, which `scripts/setup` does beforehand.

## Decision

- 19 test functions over 5 s, and `search/test_commands.py`, which starts a cluster, are marked `slow`. A few others vary around 5 s.
- The fast tier gets one worker for two cores. 1,589 s over 16 workers, and 15 s of collection, predict two minutes; with eight, three and a half.
  One worker a core would gain little, because the longest file then limits the run, and some of these tests use real timers.
- `scripts/test` runs the tiers one after the other. More workers for both would raise the load on the cluster tests.
- Files start in order of their recorded duration. Slow files have no record yet, so they keep their order.

## A test that depended on the order

`search/test_index.py` left an unfinished result on DuckDB's default connection, and `search/test_commands.py` then failed
if the same worker ran it later. Running the two in that order reproduced it. Each now opens its own connection.
