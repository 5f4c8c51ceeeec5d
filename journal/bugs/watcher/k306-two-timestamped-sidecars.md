# K306: An image with two timestamped sidecars stayed partial (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** Each exposure had `20260301_030000.json` and `20260301_030030.json`, and `--file-count` included both. No image was saved.

**Cause.** The fix of K260 kept one sidecar of each timestamped series.

**Fix.** An exposure keeps the others if it has every detector of its reference, and they complete `--file-count` exactly.

**Failed attempt.** Keeping them without a reference passes the open test. It fails `test_next_timestamped_sidecar_does_not_replace_a_dropped_detector`, in which
an image that lacks a detector then counts as whole.

**Cost.** Without a reference, or with a dropped detector, the second sidecar stays out, and the image stays partial. It may be the next exposure's, and must not stand for a detector.

**Test.** `tests/client/test_watch_layouts.py::test_second_timestamped_sidecar_joins_an_image_that_lacks_only_that_file`.
`test_second_timestamped_sidecar_joins_an_image_without_a_reference` is expected to fail.
