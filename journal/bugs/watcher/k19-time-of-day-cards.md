# K19: The watcher ignored documented time cards

Found by an independent tester. With the time of day in `UTSTART`, a night merged into one image, and a new exposure
under a reused name got no alerts.

**Cause.** The watcher had its own, shorter list of time cards, and compared them as text.

**Fix.** The pipeline's reader moved to `fits/time_cards.py`, and takes the conversion of time scales as a function,
because the client has no astropy. The old text stays as the index of existing journals. Files without any time of day
are separated by repeated detectors, and compared by a pixel sample (K24).

**Cost.** None.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_late_file_joins_its_own_exposure_with_any_documented_time_card`
- `tests/client/test_watch_camera_habits.py::test_new_pixels_under_the_name_of_a_compressed_file_are_processed`
- `tests/client/test_watch_camera_habits.py::test_undated_exposures_of_a_night_are_separated_by_their_repeated_detectors`
