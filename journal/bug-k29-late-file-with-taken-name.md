# K29: A late file whose name was taken got no alerts

Found by a review of the manual. If another client had put other bytes under a late file's name, the file was archived
without alerts.

**Cause.** The watcher assumed that it had lost its journal, and that the other bytes were an earlier version.

**Fix.** If the image is in the journal or has lookup keys (K26), an earlier version would have been recognized, so the
file is processed as an image of its own.

**Open.** The assumption remains for an image with neither. Its manifest has no digest of the pixels (K26), so new pixels look the same as an
edited header. The image's other files match byte for byte, which makes an edit the likely cause, and processing it would repeat its alerts.
The watcher can have no other evidence: the earlier bytes have left its directory, every digest that the image records covers the header, and the camera's
certificate may not read the stored file. No rule is therefore right for both.

**Cost.** None.

**Tests.**

- `tests/end_to_end/test_ingest_commands.py::test_watcher_processes_a_late_file_whose_name_is_taken_and_joins_the_others`
- `tests/client/test_watch_conflicts.py::test_late_file_with_new_pixels_under_a_taken_name_is_processed`, which is expected to fail
