# K154: New exposures with only a date were archived without alerts

Found by an independent tester. After `fpack -g` of one exposure, every later one of that date with the same file names
counted as its version.

**Cause.** Without a pixel sample, equal time cards were accepted even if they had no time of day.

**Fix.** That fallback needs a time of day. Without one, only tiles that directly follow a plain file of the same path
are its version.

**Cost.** Such an undated file that is compressed into another directory, or decompressed, is processed again.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_date_without_a_time_of_day_does_not_make_new_pixels_a_version`
