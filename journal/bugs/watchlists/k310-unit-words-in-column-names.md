# K310: Words in a watch list column's name gave a wrong unit

**Found by.** An independent tester.

**Symptom.** Since K269, and in no release, `RAJ2000.0h` was read as degrees, `RA J2000.0 h` was refused, `RA_HRS_fiber` was read as hours and `RA_mas_corr` as
milliarcseconds. `radius_mdeg` was read as degrees, also before.

**Cause.** The dot of `2000.0` split a word. Any word of three letters could be a unit. A unit's prefix was ignored.

**Fix.** The `.0` of an equinox is removed first. `hrs`, `mas` and `rad` inside a position's name, and a unit with an unknown prefix, are refused.

**Cost.** Such columns must be renamed.

**Test.** `tests/sky_selections/test_watchlist_positions.py`: `test_unit_in_the_name_of_the_right_ascension_is_applied`,
`test_name_that_may_end_in_a_unit_is_refused` and `test_unknown_prefix_of_a_radius_unit_is_refused`.
