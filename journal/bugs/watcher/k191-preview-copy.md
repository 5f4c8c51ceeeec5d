# K191: A preview copy of one detector repeated its alerts

**Found by.** An independent tester.

**Symptom.** A copy such as `latest.fits`, written with the mosaic, became an image of its own. In the mosaic's directory it counted as a
further detector.

**Cause.** The shorter name counted as the original, and the real file then passed as a dead detector.

**Fix.** Among new copies, the original is the file whose source has the most detectors of a mosaic, then the one with a name of the
reference, then one that is named like its neighbors. A top-level file waits while such a file with its header settles. Ranking cannot help
if the preview was submitted before the real file appeared. That file then joins its image as an archived file, if the preview's cards
pair it with the reference.

**Cost.** One request for the reference for each header that two new files share. In the last case, the detector's alerts are in the preview's batch.

**Tests.** `tests/client/test_watch_previews.py`, and
`tests/client/test_watch_open_faults.py::test_preview_copy_of_one_detector_is_not_processed`.
