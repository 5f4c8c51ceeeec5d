# K557, K558: A restored and isolated summit classifies a file without the history (open)

Found by an independent tester. In both, the summit is emptied or restored from a snapshot, and has not reached a processing site since.

**K557.** Release 0.6 published an exposure, the watcher's journal is lost, and the file is copied back with a new modification time.
Its alerts are published again under the new ID. Only a file with `predates_journal` awaits the history before its seal (K26).

The file could also wait if its header time is over two minutes before its appearance. That was rejected, because it is true of every new exposure of a camera
whose clock is slow or in a western time zone. Those would stay unsealed during the outage, and fill the limit of open objects. The summit has no
evidence that separates the two, so a fix must check at the processing site, before the commit.

Test: `tests/watcher/test_changed_identity.py::test_file_with_an_old_header_time_at_an_emptied_and_isolated_summit`. `copied` is the expected failure,
and `slow_clock` requires the seal during the outage.

**K558.** The summit has lost an image's first manifest. A file of another exposure reuses the key, and then a late detector of the first exposure arrives.
It stays withheld as `key_reused` until an operator releases it. By the tester's reading, `classify_entries` compares it with the restored summit's first file, and keeps
that reason when the committed manifest shows that it has the image's own time. It has no test.
