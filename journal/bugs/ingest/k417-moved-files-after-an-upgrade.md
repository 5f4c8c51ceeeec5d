# K417: Moved files of release 0.6.0 were published again (fixed)

**Found by.** An independent tester, in two ways.

1. With the old journal lost, a published directory appeared after the watcher's start. The summit looked for an earlier release's image near the
   readout time, which was the time of that appearance. A file now states its modification time, and the summit looks near both.
2. With the journal kept, an undated file was compressed into `done/`. Its only alias was its path. Each suffix of the new relative path is now tried.

**Rejected.** The file name alone as an alias: a camera that writes `E1/ccd.fits` and `E2/ccd.fits` would have its first new exposure withheld.

**Second fix.** An undated file that was both compressed and moved to an unrelated path was still published, on the wrong belief that nothing survives both changes.
The key does. The import now applies the chosen key rule to each recorded path, and to the header of each saved file that is still there. K26 has the summit's present rule.
A file with a key from a card that had left the directory before the import is recognized only by its time, its data digest or its path.

**Tests.** The last three of `tests/watcher/test_watcher.py`.
