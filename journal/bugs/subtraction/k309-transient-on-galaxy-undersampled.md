# K309: A transient on a galaxy was missed among undersampled stars

**Found by.** An independent tester, as a lead.

**Symptom.** With stars of sigma 0.4 pixels in one image and a subpixel shift, 4 of 4 transients on galaxies had no alert and no warning. No release had this bug.

**Cause.** The fix of K286 applied its tolerance for aliasing to every source of the reference, although a galaxy is well sampled.

**Fix.** That tolerance applies only where the reference has a point source.

**Failed attempt.** Recognizing a point source by its fit alone left 4 false alerts in 20 frames, on stars whose fit fails.

**Cost.** In shifted, undersampled frames, one more fit for each peak.

**Test.** `tests/pipeline/test_difficult_stars.py::test_transient_on_a_galaxy_among_undersampled_stars_is_reported`.
