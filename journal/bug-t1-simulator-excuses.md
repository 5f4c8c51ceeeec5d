# T1: The simulator excused waits and avoided faults (partly open)

**Found by.** A review.

**Symptom.** Its checker excused waits for a partner and for a reference. Schedules had no summit loss once an ID had had both
partners, and never killed a second relay of a site.

**Cause.** Each matched a bug: K63, K60 and K48.

**Fix.** Schedules draw those faults again, and both kinds of image must commit. The checker instead excuses the waits that the
vote log requires.

**Attempts.** An independent tester found the new excuse too wide: it applies once a restarted summit has been asked for a vote by
the absent site, even if it did not vote. That is still open. Default schedules also killed a second relay in none of 400 runs.

**Test.** `tests/simulation/test_schedules.py`.
