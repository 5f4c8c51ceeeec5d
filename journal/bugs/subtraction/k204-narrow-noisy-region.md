# K204: A narrow region with higher noise gave false alerts

**Found by.** A review of the fix of K178.

**Symptom.** In starless frames of 256 pixels, 32 columns with twice the noise of the rest gave 14 false alerts without a warning. So did a noisy corner,
and the photon noise of a galaxy. Some such frames were refused as another field.

**Cause.** The noise map has cells of at least 64 pixels. A 3 x 3 median removes the cells that a large source inflates, and with them a noisy region
that is one cell wide.

**Fix.** Each peak below signal-to-noise 60 is compared with the noise of 15 x 15 unfiltered pixels around it, from second differences along both
axes, which sources barely affect. That noise counts if it is over 1.5 times that of the image's typical window. Registration tests its sources in the same way.
K300 exempts crowded windows; the table precedes it.

| False alerts in 16 frames of each layout | Twice the noise, before | After | Five times, before | After |
| --- | --- | --- | --- | --- |
| 32 columns | 104 | 7 | 1,317 | 0 |
| 32 rows | 67 | 1 | 1,226 | 0 |
| 16 columns | 49 | 2 | 676 | 0 |
| 8 columns | 30 | 15 | 390 | 86 |
| 24 columns at the edge | 23 | 1 | 872 | 0 |
| A corner | 24 | 0 | 367 | 0 |

None of the 4 transients outside the region was lost. At five times the noise, none of the 96 frames is refused, against 24.

**Failed attempt.** Keeping the higher of a cell's own noise and the median made the stars of a cluster count as noise in registration, and defocused frames of
another field were accepted.

**Cost.** An image with a faint peak has 49 more windows measured, and one to five for each such peak.

**Test.** `tests/pipeline/test_known_limits.py::test_narrow_amplifier_with_twice_the_noise_gives_no_alert`, and in `test_difficult_stars.py`
`test_narrow_noisy_region_gives_only_its_transient`, `test_photon_noise_of_a_galaxy_gives_no_alert` and
`test_starless_frame_with_a_very_noisy_strip_is_not_refused`.

**Open.** A window's estimate has an error of 12%, so a few false alerts remain at 1.5 to 2 times the noise, and more in a region that is narrower than the window
(`test_noisy_strip_of_8_columns_gives_no_alert`). A smaller window would raise the threshold of real sources by chance.

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Windows of 3 x 75 pixels find noisy strips, and alerts there
have the flag `noise_uncertain`. At five times the noise, 16 frames give 4 false alerts with 8 columns, and 95 with 4. That remains a measured limit.

**Single lines.** The strips' windows did see four noisy columns, but the score had to scatter in a window of 21 pixels too. `line_noise.py` now measures each row and column under a faint peak over 160 pixels,
and weights it as the filter does. False alerts in 32 frames, half with rows and half with columns (`test_noisy_lines_give_only_the_transient`):

| Width | Twice the noise, before | After | Five times, before | After |
| --- | --- | --- | --- | --- |
| 1 | 1 | 0 | 153 | 0 |
| 2 | 7 | 1 | 242 | 0 |
| 4 | 18 | 1 | 205 | 0 |
| 8 | 11 | 1 | 8 | 0 |

The same transients are found. With second differences, 24% of the measurements in crowded fields passed for noisy, and the flagged share doubled to 17%.
Fourth differences, and a threshold that rises with the neighboring lines' noise, leave 1% and 9.0% (8.6% before).
