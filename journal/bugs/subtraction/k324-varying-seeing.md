# K324: Seeing that varied over a frame biased fluxes

**Found by.** A review, as a lead.

**Symptom.** With stars of sigma 1.2 pixels at one edge and 2.0 at the other, `psfFlux` was up to 34% too low, without a warning.

**Cause.** One profile, that of the narrowest stars, converted every peak to a flux.

**Fix.** `seeing.py` fits a polynomial to the widths of at least twelve constant stars in each image, and uses it only if it varies by well over their scatter. Each flux and each
aperture correction then has the local width. Those frames are within 3%. In 200 random pairs with tilted or curved seeing, bright transients with an error above 10% fell from 94 to 70.
Detections are unchanged, and so is every result for 200 pairs with uniform seeing.

**Failed attempt.** With the median residual as the scatter, the knots of one nebula in 200 gave a fit, which raised its flux errors from 21 to 47%.

**Cost.** Up to two small fits for each frame. In one of the 200 pairs the errors grew from 8 to 18%: its stars had wings, for which the wrong width had compensated.

**Test.** `tests/pipeline/test_difficult_frames.py::test_fluxes_follow_seeing_that_varies_over_the_frame`.

**Open.** The subtraction still has one kernel. If the seeing varies in only one image, a star at its extreme can get a false alert (that test's last case). With fewer than twelve
stars, or widths that scatter, the flux bias remains (`test_fluxes_follow_varying_seeing_with_few_stars`).

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Fixed. A bright alert has its own width, the subtraction
follows a tilt of the seeing, and the errors include the rest.
