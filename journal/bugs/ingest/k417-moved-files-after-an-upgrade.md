# K417: Moved files of release 0.6.0 were published again (fixed in part)

**Found by.** An independent tester, in two ways.

1. With the old journal lost, a published directory appeared after the watcher's start. The summit looked for an earlier release's image near the
   readout time, which was the time of that appearance. A file now states its modification time, and the summit looks near both.
2. With the journal kept, an undated file was compressed into `done/`. Its only alias was its path. Each suffix of the new relative path is now tried.

**Rejected.** The file name alone as an alias: a camera that writes `E1/ccd.fits` and `E2/ccd.fits` would have its first new exposure withheld.

**Left.** An undated file of the old journal that is both tile-compressed and moved to a path that does not end with its old one is published again.
That journal has no key and no digest that survives both changes.

**Tests.** The last two of `tests/watcher/test_watcher.py`.
