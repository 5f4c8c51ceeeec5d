# K16: A file that was overwritten in place went unseen

Found by an independent tester. A camera wrote each exposure over one path. Four of six were skipped, and others arrived
late without the flag.

**Cause.** The scanner did not list a directory of saved files again for up to 120 s unless the directory's own
timestamp changed, which a write to an existing file does not cause. It also dated the file by the last scan, which had
not looked at it.

**Fix.** Every scan reads the metadata of up to 2,000 files. Larger trees rotate at 20,000 files a second, and a small
directory gets a short interval. The readout time is bounded by the last listing of the file's own directory. A version
that is gone before its upload is logged as an error. inotify was rejected because it misses writes of other hosts.

**Cost.** Up to about 20,000 `stat` calls a second while saved files stay in the directory.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_each_overwrite_in_place_is_submitted_at_once`
- `tests/client/test_watch_delivery.py::test_version_that_is_overwritten_before_its_upload_is_reported`
