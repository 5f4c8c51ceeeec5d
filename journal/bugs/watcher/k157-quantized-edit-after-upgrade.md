# K157: K24 remained for files in a journal of release 0.5

Found by an independent tester. A header edit of floating-point tiles after the upgrade published them again.

**Cause.** An old record does not say whether its tiles are quantized, and was read as lossless.

**Fix.** It may be either, so the name, time and detector decide.

**Cost.** None.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_header_edit_of_quantized_tiles_with_a_record_of_release_0_5_is_not_processed`
