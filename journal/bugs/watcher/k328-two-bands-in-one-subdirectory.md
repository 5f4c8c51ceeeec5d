# K328: Simultaneous files of two bands in one subdirectory become one image (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** A review. It repeated on a cluster.

**Symptom.** Two channels with distinct detector cards write into `E/`, and each has its own reference. The image has no band, and its batch is empty with the reason "no matching reference".
`polaris reprocess --reference-id` with each reference then gave all 20 alerts.

**Cause.** Files with one time and different detectors are one exposure, and an image has one reference.

**Failed attempt.** Dividing files by their band passes the test. It also divides a mosaic with a filter for each detector, or with one stale `FILTER` card, which has one
reference and gets its alerts today. That fails `test_mosaic_whose_detectors_have_different_band_cards_is_one_image`.

**Cost.** None, because nothing has changed.

**Test.** `tests/client/test_watch_layouts.py::test_simultaneous_files_of_two_bands_in_one_subdirectory_are_two_images`, which is expected to fail.
