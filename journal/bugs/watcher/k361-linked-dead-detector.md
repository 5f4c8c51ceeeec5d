# K361: A link to a dead detector's file split its image, or repeated its alerts

**Found by.** An independent tester's random camera.

**Symptom.** A camera reused its paths, and linked each file into another directory before the exposure was submitted. The dead detector's link became an image of its own, and both images stayed
partial. With the reference's file names, the other links joined it, so every alert came twice.

**Cause.** Under its reused path the constant file has an earlier version, and under the link's path it has none. So that link counted as the original, whereas the other links counted as copies.

**Fix.** Equal files of one scan are all new if one of them is, so every detector's original is chosen by the same order.

**Cost.** None.

**Test.** `tests/client/test_watch_timing.py::test_dead_detector_of_a_reused_path_stays_in_its_image_if_the_files_are_linked`.
