# K92: A watch list in another frame was read as ICRS

**Found by.** An independent tester.

**Symptom.** With `# B1950` below the header, or `FK5 J1975` in the column `frame`, positions were 0.3 to 0.7 degrees wrong.

**Cause.** Only comments above the header were kept, and the patterns knew FK4 alone.

**Fix.** Every comment counts, except a row that is commented out. The patterns cover FK5 at another equinox and apparent
coordinates, and exclude epochs and object names.

**Test.** `tests/sky_selections/test_watchlist_layouts.py`: `test_any_mention_of_another_frame_is_refused`;
`test_epochs_names_and_commented_rows_are_not_frames` is the control.
