# K64: Images wait with 30 nodes on 8 cores (open)

**Found by.** The audit.

**Symptom.** At commit afd3b95, images waited 62 to 185 s with a path up (`../../decisions/backlog-overload.md`).

**Cause.** Probably a lack of CPU time: in a 20 s sample of seed 904, the 8 cores were 6% idle and the host withheld 10%. No single wait was traced. K13, K57, K58 and K65 each made fresh images wait behind late work, and may explain it.

**Fix.** None of its own. At commit 1eed537, seeds 904 and 921 each ran once on 8 cores that other processes also used, at a load average of 71 to 78 on 32.
The longest waits were 31 and 53 s. Seed 904 passed every check. In seed 921, every batch was delivered, but the first comparison of the copies had not ended 150 s after the
last readout. On all cores at 2c0c43f, seed 27461 failed P2, P4 (96 s) and Recovery at a load average of 125, and passed at 89. At 9cb0340, seed 921 ran on 8 cores that it shared, at a load average of 143. It had not
drained after 150 s, images waited up to 314 s, and every check that needs a drained cluster failed. None has run on 8 cores of an idle machine.

At b134a68, both seeds ran on 8 cores while most other work was confined to the other 24. Seed 904 passed with a wait of 38 s. In seed 921, 61 images waited 60 to 87 s, its last fault
ended at the drain timeout, and `main` then lacked seven images. No check of saving, batches or alerts failed. At 20dca5e on all 32 cores, seed 921 passed with a wait of 17 s.

At 03be329, an independent tester ran seeds 904, 921, 10751 and 10752 in pairs, while the host withheld 29 to 36% of the 32 cores and other clusters ran beside them.
None drained in time (`docs/guarantees.md`). In seed 921, the last host was replaced at the timeout, and the Ingest check then read that host's empty disk.
At a load average of 175, the two longer runs took 26 minutes, and never saved most of their images. None was repeated on an idle machine.

**Test.** `tests/testbed/test_audit_on_eight_cores.py` runs seed 921 if `POLARIS_AUDIT` is set. It has not been run in that form. Its expected failure is not strict, because the result depends on the speed of the cores.

**The collapse.** Above capacity, throughput fell to zero and stayed there. That is fixed, and `../../decisions/flow-control.md` has the causes and the
figures. The audit on eight cores has not been repeated since.

**The cost of a pull.** A queued image now costs no more than a pushed one. `../../decisions/ledger-step.md` has the throughput in a burst, which still depends on the summit's share of the cores.

## After the redesign of the control path

With 30 nodes on eight cores, seed 921 passed every check at 147c2a96, and seed 904 at 3bfa352d. Each ran once, while other work kept the rest of the machine busy. The longest waits
with a path up were 58 and 39 s, so the first has little margin. The test on request is no longer expected to fail. At 03be329, with other clusters on the same 32 cores, these seeds had
failed P4 for 60 and 29 images, and seeds 10751 and 10752, with 500 images, had not drained.

## What remains

At five times the capacity, throughput stayed above it on 5 and 32 cores, and fell to 0.57 of it on two ([figures](../../decisions/image-budget.md)). The summit takes every image at once, and its ledger's time for that is lost to the votes.
In the simulator, with a CPU cost at the summit too, the first 15 s of such a burst have 0.35 of the capacity and the next 0.15.
`tests/simulation/test_overload.py::test_throughput_stays_at_capacity_in_a_burst_that_also_saturates_the_summit` is a strict expected failure.

## Budgets for each class of events

That test is still an expected failure, at 0.875 of the capacity in its one period. A second test shows that three periods keep the capacity. [The decision](../../decisions/ledger-overload.md) has the causes, the fix and the figures. The rules are tested in `tests/ledger/test_event_queue.py`,
`tests/publication/test_ballot_slots.py` and `tests/simulation/test_overload.py`. `reference retire` and `verify` now read a backlog in slices.

The stop of 47 s on 60 machines, after the summit's active ledger and a relay were paused during a mosaic, did not recur as a stop. The same faults with starved siblings cut release 0.7.0 to 0.1 to 3.0
batches a second of 22, with gaps of 11 s, so this is its probable cause.
