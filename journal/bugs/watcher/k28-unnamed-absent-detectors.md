# K28: Short images lowered the expected count

Found by a review of the manual. Without `--file-count`, an image that followed short ones was saved as whole, and its
batch named no absent detector.

**Cause.** One number decided both how long to wait and what to declare. Absent files were also not declared if the
camera's names differed from the reference's.

**Fix.** History shortens only the wait. The reference's count is always declared, by name or as placeholders.

**Cost.** With a detector that is gone for good, every image stays partial until the operator passes the lower
`--file-count` or abandons the file.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_absent_detector_is_declared_however_many_images_lack_it`
