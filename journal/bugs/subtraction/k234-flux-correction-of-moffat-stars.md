# K234: The flux correction for galaxies lowered right fluxes of stars

**Found by.** An independent tester.

**Symptom.** Vanished stars with a Moffat profile were 17 to 29% too faint if the reference had the worse seeing. No release had this bug.

**Cause.** The fix of K103 compared a peak's curvature with a Gaussian's. A profile with wings has a sharper core, most of all in the less
filtered image.

**Fix.** The correction is relative to the curvature of the sources that gave the profile, measured in the filtered image that has the
alert's source. Its error comes from the narrower of the two filters, so that noise causes no correction.

**Cost.** If the reference has the worse seeing, an alert among galaxies must be brighter to be corrected.
A few small stamps for each frame with the warning. That warning keeps its condition, so such a field still has it.

**Test.** `tests/pipeline/test_known_limits.py::test_flux_of_a_vanished_moffat_star_is_not_corrected`.
