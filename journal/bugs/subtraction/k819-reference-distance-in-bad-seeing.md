# K819: `referenceDistance` missed faint stars in bad seeing

**Found by.** An independent tester. Twelve stars of 9 sigma flared at 2.7 times the reference's seeing, and none had its own distance.

**Cause.** The search ran on the template, which is blurred to the science image's seeing.

**Fix.** If the template's filter has over twice the variance of the reference's stars, the reference is also searched through its own matched filter, in a window around each alert.
That peak counts if it is nearer by a pixel, so faint galaxies keep the template's result.

**Failed attempt.** Scaling the noise of the score to the sharper filter passed the tester's Gaussian stars. With Moffat stars the residuals had doubled that noise, and stars of 9 sigma stayed hidden.
The noise is now measured on the filtered reference, between that of independent pixels and the scaled one.

**Test.** `test_open_finds.py::test_reference_distance_does_not_depend_on_the_science_seeing`.
