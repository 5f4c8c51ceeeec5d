# K269: A unit in a watch list column's name was ignored or misread

**Found by.** An independent tester, as a lead; a review found its twins.

**Symptom.** `Right Ascension (h)`, `alpha_J2000_h`, `target_ra_h` and `RA (hour angle)` were read as degrees, with a warning. Without one,
`target_ra_d` was read as radians, `RA_2MAS` as milliarcseconds, and a radius in `milliarcsec` as arcseconds.

**Cause.** The column search knew more names of the coordinates than the unit search, which took a unit of under three letters only after `ra`
or `dec`, and any longer one from the last letters of the name.

**Fix.** Both share the names. A unit is whole words: after the coordinate's name, in brackets, or of three letters or more. A position whose
last word only ends in `rad` or `mas` is refused, as is one with the word `h`, which may be a band, and no value above 24.

**Cost.** Those two kinds of name must be changed.

**Test.** `tests/sky_selections/test_watchlist_positions.py`: `test_unit_in_the_name_of_the_right_ascension_is_applied`,
`test_name_that_may_end_in_a_unit_is_refused` and `test_prefix_of_a_radius_unit_is_applied`.
