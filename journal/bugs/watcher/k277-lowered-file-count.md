# K277: After one short exposure, every later one was split

**Found by.** An independent tester.

**Symptom.** A camera wrote its detectors 4 s apart, and its first exposure dropped one. Each later batch named a healthy detector as missing, and got a supplementary image.

**Cause.** An image waits only for as many files as the last three had. Late files did not raise those counts, so a low one sustained itself. One count also sufficed.

**Fix.** A late file raises the count of its image. An image without a reference has no count, and three counts are needed.

**Cost.** A dead detector delays the first three images after the watcher's start, instead of one. The image that shows the detector's return is still split.

**Test.** `tests/client/test_watch_camera_habits.py::test_images_wait_for_every_detector_again_after_a_late_file`.
