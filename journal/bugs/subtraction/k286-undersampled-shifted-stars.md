# K286: Undersampled, shifted stars gave false alerts

**Found by.** An independent tester, as a lead.

**Symptom.** With stars of sigma 0.35 pixels and a shift of (7.3, -3.65), 14 of 20 frames had 2 to 87 false alerts. The tester's frame had no warning.

**Cause.** Such a star's pixels depend on its position within a pixel, so a shift leaves a dipole of 10 to 20%. Only stars at some positions pass for resolved,
and their residuals, which calibrate the tolerance, were a third of the others'. The bound for this existed only for a resampled reference. The interpolation of
a peak also raised a dipole by up to 1.8 along each axis.

**Fix.** On a point source (K309), the tolerance is at least four times the stars' amplitude at the sampling frequency, times the sine of the shift's phase. The interpolation gains at most
1.15, which the narrowest filtered source needs. None of the 20 frames has a false alert.

**Failed attempt.** The tolerance alone, at three times the amplitude, left 109 of 124 false alerts in one frame.

**Cost.** In shifted frames, a star of sigma 0.35 must change by about 25%. The tests find 15% at sigma 0.5 and 8% at 0.7.

**Test.** `tests/pipeline/test_difficult_stars.py::test_shifted_undersampled_stars_give_no_alert`; `test_change_of_a_shifted_undersampled_star_is_reported` is the control.

**Open.** At sigma 0.3, most stars have the moments of hot pixels, which registration must ignore. Of 20 frames, 14 are refused, as before, and one has 10 false alerts
(`test_shifted_stars_as_narrow_as_hot_pixels_give_no_alert`). A frame with only six stars of sigma 0.35 is not registered, and the batch says that they cannot be measured.

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. The variance model covers the aliasing. Of 40 frames with
stars of sigma 0.3, 29 are refused by name, and none has a false alert.
