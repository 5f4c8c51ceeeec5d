# K237: `TIMEZERO` was ignored

**Found by.** An independent tester.

**Symptom.** With `MJDREF`, `TSTART` and `TIMEZERO = 500`, `midpointMjdTai` was silently 500 s early.

**Cause.** Only `TIMEOFFS` was added.

**Fix.** Without `TIMEOFFS`, the offset is `TIMEZERI` plus `TIMEZERF`, or `TIMEZERO`.

**Cost.** None.

**Test.** `tests/pipeline/test_exposure_time.py::test_conventions_give_the_midpoint_without_a_problem`.
