# K204: A narrow region with higher noise gives false alerts (open)

**Found by.** A review of the fix of K178.

**Symptom.** In starless frames of 256 pixels, 32 columns with twice the noise of the rest gave 14 false alerts without a warning. So can a noisy corner, or a
noisy sliver beside padding, also at 1,024 and 2,048 pixels. Some such frames are refused as another field. Of 45 layouts and sizes, 1 was affected at 1.5 times the noise, 14 at
twice, and 22 at five times.

**Cause.** The noise map has cells of at least 64 pixels. A 3 x 3 median removes the cells that a large source inflates, and with them a noisy region
that is one cell wide.

**Failed attempt.** Keeping the higher of a cell's own noise and the median left 0, 0 and 10 layouts affected. But the same map serves registration, where the stars of
a cluster then count as noise, and defocused frames of another field were accepted. It would also raise the threshold around large residuals, which was not measured.
Not tried: each cell's noise from second differences of the unfiltered pixels, which sources barely affect.

**Test.** `tests/pipeline/test_known_limits.py::test_narrow_amplifier_with_twice_the_noise_gives_no_alert`, which is expected to fail.
