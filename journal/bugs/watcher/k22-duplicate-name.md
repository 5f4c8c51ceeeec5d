# K22: Two files with one name crashed the watcher

Found by an independent tester. `E001/E001.json` beside `E001.json` ended the watcher at every start.

**Cause.** The fallback for a repeated name was the relative path, which for a top-level file is the name itself.

**Fix.** Names are tried until one is unused after its encoding. An unexpected error in one file, source or image is now
logged and retried, and the others go on.

**Cost.** None.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_files_of_one_image_with_equal_names_are_all_submitted`
- `tests/client/test_watch_camera_habits.py::test_unexpected_error_in_one_exposure_delays_no_other`
