# K361: A link to a dead detector's file splits its image (open)

**Found by.** An independent tester's random camera.

**Symptom.** A camera reused its paths, and linked each file into another directory before the exposure was submitted. The dead detector's link became an image of its own. Both images stayed
partial and were not saved. The other detectors had their alerts once.

**Cause.** Under its reused path the constant file has an earlier version, and under the link's path it has none. So the link counts as the original, whereas the other detectors' links count as copies.

**Attempts.** None. A fix must change how `VersionSelector.select_files` chooses among copies, on which previews and dead detectors both depend.

**Cost.** None, because nothing has changed.

**Test.** `tests/client/test_watch_timing.py::test_dead_detector_of_a_reused_path_stays_in_its_image_if_the_files_are_linked`, which is expected to fail.
