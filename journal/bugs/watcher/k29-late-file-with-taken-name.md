# K29: A late file whose name was taken got no alerts (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

Found by a review of the manual. If another client had put other bytes under a late file's name, the file was archived
without alerts.

**Cause.** The watcher assumed that it had lost its journal, and that the other bytes were an earlier version.

**Fix.** If the image is in the journal or has lookup keys (K26), an earlier version would have been recognized, so the
file is processed as an image of its own.

**Open.** The assumption remains for an image with neither, and no rule in the watcher is right for it. Take two histories with the same directory and an empty journal. In one, the
sealed file has the local file's pixels under another header. In the other, it has other pixels and the same size. The first needs no alerts, and the second needs them.
The summit's replies differ only in the file's digest and fingerprint, which are hashes that cover the unknown header, and `GET /v1/files` is closed to the `ingest` role.
A fix needs a new request, for which a site decodes the stored file.

**Failed attempt.** Processing every such file passes the test below, and fails `test_new_file_joins_the_image_and_an_edited_file_is_only_archived`: each header edit
then repeats its alerts. The image's other files match byte for byte, so an edit is the likely cause. Repeated alerts cannot be withdrawn, whereas the archived
file is named in a warning and can be ingested by hand.

**Cost.** None.

**Tests.**

- `tests/end_to_end/test_ingest_commands.py::test_watcher_processes_a_late_file_whose_name_is_taken_and_joins_the_others`
- `tests/client/test_watch_conflicts.py::test_late_file_with_new_pixels_under_a_taken_name_is_processed`, which is expected to fail
