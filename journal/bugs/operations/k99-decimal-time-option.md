# K99: Decimal and compact times in options were misread

**Found by.** An independent tester.

**Symptom.** `--since 20270108011500Z` meant 11:50, and `2027-01-08.12` meant 12:00.

**Cause.** `datetime.fromisoformat` takes any character as the separator, and any fraction as a fraction of a second. It also read
`2027-01-08+02:00` as 02:00.

**Fix.** `parse_time`, which all options and routes share, passes on only the forms that the library reads rightly. It refuses the
others, with an example.

**Test.** `tests/client/test_report.py::test_time_that_the_standard_library_misreads_is_refused`.
