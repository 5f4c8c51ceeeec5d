# K179: Two tab-separated layouts still shifted columns

**Found by.** An independent tester.

**Symptom.** A row with an empty cell and a trailing note was taken as aligned, which the fix of K90 caused. An aligned row with
as many tabs as the header was not.

**Cause.** Both decisions used only the numbers of tabs and values.

**Fix.** Both also use the offsets at which an editor shows the values.

**Test.** `tests/sky_selections/test_watchlist_layouts.py`: `test_empty_cell_and_extra_value_do_not_pass_for_alignment`,
`test_aligned_row_with_as_many_tabs_as_the_header`.
