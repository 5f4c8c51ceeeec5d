# K414: A release joined detectors of different exposures (fixed)

**Found by.** An independent tester. Three undated exposures, 1.5 s apart, reused a key, and a supplementary image had detectors of two.

**Cause.** Without header times, `slots._is_one_exposure` took readout times within 5 s for one exposure, which is an inference.

**Fix.** Released files share a batch only if they state an equal header time. A time that the image's own files have shows a stopped clock, and
does not count. Any other file gets a supplementary image of its own, so an undated mosaic costs one image for each detector.

**Test.** `tests/ledger/test_slots.py::test_released_files_share_no_batch_without_a_header_time_of_their_own`.
