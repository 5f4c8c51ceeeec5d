# T1: The simulator excused waits and avoided faults

**Found by.** A review.

**Symptom.** Its checker excused waits for a partner and for a reference. Schedules had no summit loss once an ID had had both
partners, and never killed a second relay of a site.

**Cause.** Each matched a bug: K63, K60 and K48.

**Fix.** Schedules draw those faults again, and both kinds of image must commit. The checker instead excuses the waits that the
vote log requires.

**Attempts.** An independent tester found the new excuse too wide: it applies once a restarted summit has been asked for a vote by
the absent site, even if it did not vote. It now applies only to a promise or acceptance that the simulator saw in the ledger's outbox,
to an ID that the ledger held when its log was built, and to a new log. It ends at synchronization, not at recovery, and never covers a batch that a reachable ledger knows to be committed.
Images without a partner are now checked too. This uncovered [K196](../commit/k196-refused-vote-logged.md). Default schedules also killed a second relay in none of 400 runs.

**Test.** `tests/simulation/test_schedules.py`.
