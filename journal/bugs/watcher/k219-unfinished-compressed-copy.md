# K219: A compressed copy that was being written was declared as a missing detector

**Found by.** An independent tester.

**Symptom.** The image declared `D001.fits.fz` beside `D001.fits`, and stayed partial, because the finished copy was archived as a
version.

**Cause.** An unfinished file has no pixel digest, so it counted as new.

**Fix.** An unfinished file with the directory and stem of a complete or submitted file of its image is not declared.

**Cost.** None.

**Test.** `tests/client/test_watch_layouts.py::test_compressed_copy_that_is_being_written_is_not_declared`.
