# K89: A later line replaced a watch list's header

**Found by.** An independent tester.

**Symptom.** A comment with the words RA and Dec, or the header of a concatenated list, dropped every target above it without a
warning.

**Cause.** `_find_header` preferred the last candidate, to skip titles, without checking whether rows preceded it.

**Fix.** The header precedes every row: the candidates end at the first one that a row with a position follows. A repeated header
is skipped. One with other columns, commented or not, is refused with its line number.

**Test.** `tests/sky_selections/test_watchlist_layouts.py`: `test_line_below_a_row_does_not_replace_the_header`,
`test_second_header_with_other_columns_is_refused`.
