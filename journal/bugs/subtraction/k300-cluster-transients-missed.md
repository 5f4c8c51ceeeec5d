# K300: Transients in a star cluster were missed

**Found by.** An independent tester.

**Symptom.** In a cluster with another seeing and a shift of 0.3 pixels, 16 of 16 transients of 15 to 25 sigma had no alert and no warning. No release had this bug.

**Cause.** The fix of K204 measures noise in the unfiltered difference, where crowded stars leave dipoles and rings.

**Fix.** That noise counts only where the filtered reference has no more curvature than the noise explains. The tester's pairs give 15 of 16, as before K204.

**Cost.** A noisy region among crowded stars keeps the noise map's value.

**Test.** `tests/pipeline/test_difficult_stars.py::test_faint_transient_in_a_cluster_with_another_seeing_is_reported`.
