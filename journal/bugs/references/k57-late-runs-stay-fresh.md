# K57: Queued pipeline runs stayed fresh after their deadline

**Found by.** An independent tester.

**Symptom.** A fresh image waited 118 s behind a burst whose images were all late.

**Cause.** The scheduler's and the pool's heaps kept the key that a run had when it was queued.

**Fix.** A run carries a function from the time to its key. Both heaps apply it to the entry that they pop, and put back one whose
key has grown. A key never shrinks, so the entry that stays is the true minimum.

**Test.** `tests/simulation/test_backlog_load.py::test_fresh_run_overtakes_the_runs_that_were_queued_before_their_deadline`,
`tests/pipeline/test_pool.py::test_queued_job_that_passes_its_deadline_yields_to_a_fresh_one`.
