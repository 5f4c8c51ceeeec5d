# K103: `builtin-1` gives some false alerts and biased fluxes (open)

**Found by.** A review.

**Symptom.** Of 400 rotated synthetic frames with 3 to 70 stars (`process_rotated_field`, seeds 0 to 399), 12 had a false alert.
None was refused, and every transient was found. Among galaxies, fluxes are 19 to 66% too high (`galaxy-profiles.md`). Of 24
crowded frames with rings of radius 26 to 30 pixels, 5 failed as another field.

**Cause.** In 9 of the 12, fewer than two stars could be measured, and a change of transparency or seeing then gives the same
pixels as a change of the star. The other 3 are residuals of 7 to 14% of a star's flux, whose cause was not found.

**Fix.** Partial. A batch now says so if an alert lies on a known source whose flux scale was assumed. The alerts themselves
remain, as do the biased fluxes and the refused frames.

**Test.** `tests/pipeline/test_known_limits.py`, in which the three open parts are expected to fail.
