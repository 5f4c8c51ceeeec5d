# K287: Faint stars biased magnitudes and fluxes

**Found by.** An independent tester, as a lead.

**Symptom.** With equal zero points of 30 and only faint stars, magnitudes used a measured 29.70, with a warning. With three stars, of which one was near the border,
`psfFlux` was 12 to 20% too low.

**Cause.** Stars had to agree on the flux scale within 10%, whatever their errors, so two of 30 that agreed by chance gave it. The error of an aperture correction came
only from the scatter of as few as three stars. An image whose wider aperture crossed the border at one of three stars got no correction.

**Fix.** The tolerance is three errors of the third most precise star, from 10 to 50%. A correction's error is at least that from the sky's noise. Three stars in
either image allow the correction of both.

| Magnitude errors in 40 frames, rms and largest | Before | After |
| --- | --- | --- |
| 30 stars of sigma 0.7, up to 800 counts, noise 10 | 0.14, 0.49 | 0.09, 0.34 |
| The same under 25% of extinction | 0.12, 0.25 | 0.10, 0.26 |
| Sigma 1.5, up to 2,500 counts | 0.05, 0.20 | 0.07, 0.26 |
| The same under extinction | 0.11, 0.38 | 0.08, 0.30 |
| Sigma 1.5, up to 10,000 counts | 0.02, 0.10 | 0.02, 0.10 |

**Failed attempts.** Keeping the header's zero point unless the stars differ by three errors gave 8 errors above 0.1 in 60 clear frames, against 15, but 41 under extinction,
against 25. A tolerance for each star by its own error lost the real source of the DECam pair. Requiring 1.5 errors of a correction helped Gaussian stars, and
doubled the errors above 0.1 for stars with wings.

An inverse-variance mean of the stars, instead of the median, lowered the rms error under extinction only from 0.098 to 0.085 magnitudes in 60 frames, and from 0.096 to 0.094 for stars with wings.
A variable star would bias it. Leaving the noisy aperture corrections out of the flux scale raised the errors to 0.102 and 0.127, and from 0.03 to 0.13 if only one image has wings.

**Cost.** None.

**Test.** `tests/pipeline/test_difficult_stars.py`: `test_faint_stars_that_agree_by_chance_do_not_change_a_magnitude` and
`test_star_near_the_border_does_not_cancel_the_aperture_correction`.

**Open.** The noise of faint stars remains in the flux scale, and `magnitudeErr`, whose documented formula has no zero point error, does not include it (`test_noise_of_faint_stars_does_not_change_a_magnitude`).

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Fixed. `magnitudeErr` includes the errors of the profile and
the flux scale, and the pulls of 300 frames have a standard deviation of 0.91.
