# K189: The second of two simultaneous bands got no alerts

**Found by.** An independent tester.

**Symptom.** Two directories had float GZIP-tiled files with equal names and times. No release had this bug.

**Cause.** Without a pixel sample, the fix of K24 took an equal name and time for a header edit.

**Fix.** Such a file must also have the earlier file's path.

**Cost.** A lossy file without a sample that is both moved and compressed anew is published again, as in release 0.5.0.

**Test.**
`tests/client/test_watch_open_faults.py::test_simultaneous_exposures_in_two_bands_with_lossless_tiles_are_both_processed`.
