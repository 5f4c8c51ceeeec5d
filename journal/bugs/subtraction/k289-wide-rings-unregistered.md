# K289: Wide rings without paired sources were subtracted unregistered

**Found by.** A review, as a lead.

**Symptom.** With rings of radius 30 or 44 pixels and few or no hot pixels, every shifted frame and every other field was accepted, with up to 428 false alerts and a warning.

**Cause.** Such rings are not listed as sources, so nothing contradicted an offset of zero. The comparison with binned images (K103) ran only after a match of hot pixels.
It also accepted any binning that agreed, although the coarsest has one or two sources and tolerates 8 pixels.

**Fix.** The comparison also runs if resolved light fills far more blocks than the listed sources explain. The binning with the most pairs decides. Of 32 shifted frames and other
fields, 31 are refused, against none. All 16 pairs on one pixel grid are still processed, without an alert.

**Failed attempt.** Comparing whenever no stars were measured refused a sparse rotated field and an integer image with little noise.

**Cost.** These frames fail with a reason; they are not registered (K103). So does a large, bright galaxy with at most three stars, if it is shifted by
6 pixels and has no WCS: 10 of 108 galaxy and nebula pairs, which before gave false alerts with a warning. None with a shift of 0 or 0.4 pixels is refused.

**Test.** `tests/pipeline/test_difficult_stars.py::test_wide_rings_that_cannot_be_registered_are_refused`; `test_wide_rings_on_one_pixel_grid_give_no_alert` is the control.

**Open.** If no binning lists enough rings either, another field is accepted. That test's last case is expected to fail.

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Fixed. A match that leaves most of the reference's sources in
the difference is refused by name, as are all 32 of these frames.
