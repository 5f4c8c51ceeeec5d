# K359: A transient on a galaxy was missed among faint stars

**Found by.** An independent tester.

**Symptom.** Among 15 stars of signal-to-noise 8 to 100, a transient of 20 sigma on a galaxy with ten times its flux had no alert and no warning in 10 of 60 fields, and in 6 with release 0.5.0.

**Cause.** Since K302, two or three bright sources can give the flux scale and calibrate the tolerance. The galaxy was one of them, so its transient raised the scale by about 6% and the tolerance to as much as 72%.

**Fix.** A source with over 1.6 times a point source's variance along both axes does not count as a bright star. Of 120 fields of the tester's kind, 5 miss the transient, against 23.

**Failed attempt.** Leaving out only a galaxy that disagrees with the bright stars by three errors left 21 misses.

**Cost.** A constant galaxy no longer confirms a bright star's flux scale, so such a field has the limit of K302. In 200 random pairs that are mostly galaxies, 531 of 800 transients were found, against 534, with 15
false alerts, against 14. Star fields, the synthetic sky and the real pairs give the same bytes.

**Test.** `tests/pipeline/test_difficult_frames.py::test_transient_on_a_galaxy_among_faint_stars_is_reported`.

**Open.** The tolerance that faint stars give applies to galaxies too, and below 15% it is not named, as in K302 (that test's seed 20).

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. A measured limit. 195 of 200 such transients are found; the
others are below 5.5 errors of the flux scale.

**The stated limit.** The footprint's `limiting_host_fraction` covers these misses: none of 120 in 800 frames exceeds it. The entry of K302 has the rule.
