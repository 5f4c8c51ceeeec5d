# K180: `R.A./rad` was read in degrees

**Found by.** An independent tester.

**Symptom.** The list gave a warning and no match. No release had this bug.

**Cause.** The fix of K91 ignored the ending `rad` in the name of any column.

**Fix.** It is ignored only for the radius.

**Test.** `tests/sky_selections/test_watchlist_layouts.py::test_position_in_radians`.
