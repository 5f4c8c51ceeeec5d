# K153: A renamed and compressed exposure was published twice

Found by an independent tester. After `mv` and `fpack`, the files joined their own image as late files.

**Cause.** Versions were found only by their name or their pixel digest, and times had to be exactly equal.

**Fix.** The journal is also indexed by time. A matching pixel sample with the same detector and a time within 0.5 s is
the same file under any name.

**Cost.** One more journal row for each file. It needs a sample, so tiles must be Rice-coded rows.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_version_under_another_name_is_not_processed`
