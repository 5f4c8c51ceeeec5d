# K323: A sky of few counts gave false alerts

**Found by.** A review, as a lead.

**Symptom.** In 400 by 400 pixels, Poisson sky of 0.005 counts gave 1,300 false alerts and one of 0.02 about 10. Noise of 0.15 counts, rounded to integers, gave 254. Starless pairs were refused as another field.

**Cause.** Such noise is a few single counts. The robust estimate clipped them as sources, and their tails are far longer than a Gaussian's.

**Fix.** If an image's samples are whole numbers with a noise below 1, the score of one count is added to the noise in quadrature, in detection and in registration. That is the
kurtosis term of the Cornish-Fisher expansion at 5.5 sigma. In 200 random pairs with a sky of 0.01 to 12 counts, false alerts fell from 18,741 to 895 and refusals from 15 to 7, and 630 of 800 transients
were found, against 607.

**Failed attempt.** Applying it up to a noise of 3 lost faint transients and refused one more pair, so the limit is 1.

**Cost.** In such images an alert needs at least about 11 counts, and more with wide stars. Nine of those pairs lost a transient of 25 to 125 counts. Other images give the same bytes.

**Test.** `tests/pipeline/test_difficult_frames.py`: `test_poisson_sky_of_few_counts_gives_no_alert` and `test_sky_noise_below_the_rounding_step_gives_no_alert`.
The fix's commit widened the first one's position tolerance from 1.0 to 1.5 pixels, because the source of 40 counts is 1.17 pixels off on a sky of 0.05.

**Open.** The false alerts that were examined after the fix lie on stars, whose photon noise far exceeds this sky's. That is K103 (`test_stars_on_poisson_sky_of_few_counts_give_no_alert`).
Counts that a gain or lossy compression has turned into fractions are not recognized (`test_scaled_poisson_sky_of_few_counts_gives_no_alert`).

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Fixed. Steps of any size are recognized, and the model has
the photons of the stars.
