# K302: A bright star's change is missed if the other stars are faint (open)

**Found by.** An independent tester.

**Symptom.** With one constant bright star and 4 to 40 faint ones, a bright star's change of 20 to 35% had no alert and no warning in 40 of 120 pairs, and in 34
before the fix of K287.

**Cause.** From reading: the flux scale's error comes from the median star, which is faint, and the tolerance is four times that error.

**Attempts.** None.

**Test.** `tests/pipeline/test_difficult_stars.py::test_bright_variable_among_faint_stars_is_reported`, which is expected to fail.
