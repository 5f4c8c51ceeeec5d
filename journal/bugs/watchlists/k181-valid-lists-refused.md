# K181: Valid watch lists were refused

**Found by.** An independent tester.

**Symptom.** The triggers were `eclipsing binary`, `Ep=J1991.25`, `J1910.2-0546`, `# ra dec corrected` and an unnamed spacer
column. No release had this bug.

**Cause.** The patterns of K89, K90 and K92 were too wide.

**Fix.** Epochs are removed first, and names of frames must be whole. A second header is refused only if it moves a column or
changes the radius. A short row alone is no sign of alignment.

**Test.** `tests/sky_selections/test_watchlist_layouts.py::test_list_that_resembles_an_ambiguous_one`.
