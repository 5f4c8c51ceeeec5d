# K29: A late file whose name was taken got no alerts

Found by a review of the manual. If another client had put other bytes under a late file's name, the file was archived
without alerts.

**Cause.** The watcher assumed that it had lost its journal, and that the other bytes were an earlier version.

**Fix.** If the image is in the journal or has lookup keys (K26), an earlier version would have been recognized, so the
file is processed as an image of its own. The assumption remains for an image with neither.

**Cost.** None.

**Tests.**

- `tests/end_to_end/test_ingest_commands.py::test_watcher_processes_a_late_file_whose_name_is_taken_and_joins_the_others`
