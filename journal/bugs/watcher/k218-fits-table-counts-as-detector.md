# K218: A FITS table counted as a detector

**Found by.** An independent tester.

**Symptom.** With `telemetry.fits` beside two of three detectors, the image was saved as whole, and its batch did not name the
third.

**Cause.** The watcher compared the number of FITS files with that of the reference.

**Fix.** If some files pair with the reference by name or card, the others do not count. They are still submitted as science
files, because a plug-in may read tables.

**Cost.** None.

**Test.** `tests/client/test_watch_layouts.py::test_fits_file_that_is_no_detector_does_not_replace_one`.
