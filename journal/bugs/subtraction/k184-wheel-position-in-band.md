# K184: `FILTER=3` with `FILTNAM1='R'` became the band `3+R`

**Found by.** An independent tester.

**Symptom.** References of release 0.5.0 no longer matched. No release had this bug.

**Cause.** The fix of K93 took the two cards for two wheels.

**Fix.** A number below 100 in an unnumbered card is the position of a named first wheel.

**Test.** `tests/client/test_keywords.py::test_unnumbered_position_belongs_to_the_first_wheel`.
