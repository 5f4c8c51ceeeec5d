# K315: Wrong fluxes in a nebula had no warning

**Found by.** A review, by comparison with the results before the fix of K288.

**Symptom.** In 7 of 36 nebula pairs with at most three stars, `psfFlux` was 20 to 57% too high without a warning. No release had this bug.

**Cause.** The fix of K288 compared an alert with the sources that gave the profile. A nebula's knots have sharp cores too, so the comparison showed no bias.

**Fix.** That fix is undone, and K288 is open again: a false warning is better than a wrong flux without one.

**Cost.** The false warning of K288 returns. No flux or alert changes.

**Test.** `tests/pipeline/test_difficult_stars.py::test_flux_bias_from_the_knots_of_a_nebula_is_named`.
