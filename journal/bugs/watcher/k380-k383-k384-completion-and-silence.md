# K380, K383, K384: preallocated files, silent watchers and touched files

**Found by.** Independent testers.

**K380.** A copy that had set the file's size and then paused had a valid FITS structure, so it was published with zeros, and
again when it was complete. A file with a hole now waits like a truncated one. `SEEK_HOLE` must come before the first read, because
a cached page of an unwritten extent counts as data. If the wait ends first, the finished file has the same key and detector, and is withheld as `key_reused`.

**K383.** Heartbeats ran in a task of their own, and said nothing about the work. They now carry the oldest lasting error of the
scan, the journal, an upload or a notice, and the oldest file that is unchanged and still not submitted. An open file that is not named like FITS
is no problem, because cameras keep logs open. The journal's error message also advised a repair for a full disk.

**K384.** A change of metadata gives a file a new fingerprint, and files were hashed newest first by change time. They are now ordered by modification
time, and those whose sampled bytes equal a saved file's are hashed only when no other is ready, 64 MB a scan.

**Tests.** `tests/watcher/test_watcher.py`, and the preallocation draw of `tests/watcher/generated_camera.py`.
