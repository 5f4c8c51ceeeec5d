# K133: A change of `[keywords]` made the watcher publish copies again

Found by an independent tester. After `keywords.time` was set, a copy and a tile-compressed version of saved exposures
each got a second batch.

**Cause.** The journal's times and detectors had been read with the old table, and were compared with new readings.

**Fix.** A record names the keywords that it was read with, and also has the reading without any. Records from different
tables are compared by that one too. Equal bytes are a copy whatever the table says.

**Cost.** With a mapped time or detector, each header is evaluated twice.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_copies_and_versions_are_recognized_after_a_change_of_the_keywords`
