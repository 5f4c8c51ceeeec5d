# K872: a link's third target dropped the unsaved files of the first

**Found by.** An independent tester, who changed the watched link twice during an outage of the summit. The first exposure was logged as lost, and never submitted.

**Cause.** Only the last two targets were scanned.

**Fix.** Every recorded target is scanned. One before the last two is removed from the journal when a scan finds no unsaved file in it, or when it no longer exists.

**Cost.** Release 0.7.0 removed no target from the journal, so the first start scans them all, and submits what it had dropped.

**Left.** A target that the link had only while no watcher ran is unknown.

**Test.** `tests/watcher/test_path_keys.py::test_each_earlier_target_of_a_link_is_scanned_until_its_files_are_saved`, which failed first.
