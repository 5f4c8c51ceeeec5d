# K330: An image without files is overdue after its compressed version is saved (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester's random camera. It repeated on a cluster.

**Symptom.** The summit lost its disks with an unsaved image, whose files the camera then compressed. They were saved as `ID+2`, with their alerts. `ID` had no files, was overdue, and
could not be abandoned, and the cluster's health was critical. All of that had ended 640 s later, after `seal_timeout_s`.

**Cause.** The watcher declares a lost image again to learn whether another site has it (K23). Later versions join that declaration only under its file names, and a declaration cannot be withdrawn.

**Failed attempt.** Joining by the stems of the names passes the test, but stores the compressed files under the names of the uncompressed ones. That fails
`test_compressed_version_gets_the_alerts_of_an_original_that_no_site_has`.

**Cost.** None, because nothing has changed.

**Test.** `tests/client/test_watch_delivery.py::test_compressed_version_of_a_lost_original_leaves_no_image_without_files`, which is expected to fail.
