# K90: Tabs that align a watch list shifted its columns

**Found by.** An independent tester.

**Symptom.** A target got its magnitude as its declination, without a warning.

**Cause.** Each tab began a cell, and a short row was padded at its end.

**Fix.** If the rows' tab counts cannot be those of a delimited file, runs of tabs are alignment. A row must then have a value for
each column, or show its values under the header's names at a tab width of 8 or 4. Any other row is refused.

**Test.** `tests/sky_selections/test_watchlist_layouts.py`: `test_columns_that_are_aligned_with_tabs`,
`test_tabs_that_neither_align_nor_separate_are_refused`; `test_empty_cells_between_tabs` is the control.
