# K91: A column `rad` was read as the right ascension

**Found by.** An independent tester.

**Symptom.** Beside `ALPHA_J2000` it became the position, and as the radius it was read in degrees.

**Cause.** Names are compared without case, so `rad` equalled `RAd`, the right ascension with the unit `d`.

**Fix.** `rad`, `Rad` and `RAD` are the right ascension only beside `decd` or `DEd`, and without another candidate. The same
mistake gave `err_rad` and `petroRad` the unit radian, and `sigmas` the unit mas; such names have no unit.

**Test.** `tests/sky_selections/test_watchlist_layouts.py`: `test_column_rad_is_not_the_right_ascension`,
`test_end_of_a_word_is_not_the_unit_of_a_radius`.
