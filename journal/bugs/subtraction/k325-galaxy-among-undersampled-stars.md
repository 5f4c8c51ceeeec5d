# K325: The tolerance of undersampled stars hid transients on galaxies

**Found by.** A review, as the limit of K309's fix.

**Symptom.** With stars of sigma 0.4 pixels in both images and a subpixel shift, 4 of 4 transients on bright galaxies had no alert and no warning.

**Cause.** The stars' residuals, which are mostly aliasing, calibrated a tolerance of 31%. It also applied to galaxies, which are well sampled.

**Fix.** In shifted, undersampled frames, the calibrated tolerance of a source that is no point source falls with the square root of its curvature relative to a point source's, as the residual of a shift does.
A nucleus or a blend has a high curvature and keeps it. In 200 random pairs of galaxies and up to 2,500 stars, 756 of 800 transients were found, against 751, with the same 12 false alerts.

**Cost.** In such frames, one more window for each peak.

**Test.** `tests/pipeline/test_difficult_frames.py::test_transient_on_a_bright_galaxy_in_two_undersampled_images_is_reported`.
