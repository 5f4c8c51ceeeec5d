# K100: Three values were wrong, with only a warning

**Found by.** A review.

**Symptom.** An unconfirmed `MAGZERO` gave magnitudes that could be several too bright. Extensions that are separate exposures all
had the first one's time. A watch list's row named `#1` was dropped.

**Cause.** Each was a documented guess.

**Fix.** An unconfirmed `MAGZERO` gives null magnitudes and names the setting. A result whose extensions differ in time has the
column `midpointMjdTai`, so each alert has its own extension's time; stored batches have no such column and read as before. `#1`
before a position is a name, unless other rows begin with a number, in which case it is row 1 commented out.

**Cost.** Files whose only zero point is `MAGZERO` need `keywords.zero_point_per_second`. A gateway of 0.5.0 ignores the new
column.

**Test.** `tests/pipeline/test_calibration.py::test_unconfirmed_magzero_gives_no_magnitude`,
`test_exposure_time.py::test_alert_has_the_time_of_its_own_extension`,
`tests/sky_selections/test_watchlist_layouts.py::test_row_whose_name_is_a_number_sign_and_a_number`. Three tests that expected the
guesses now expect these results.
