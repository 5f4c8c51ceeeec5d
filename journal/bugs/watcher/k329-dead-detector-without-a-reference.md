# K329: A dead detector was split from its image while the summit knew no reference (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester's random camera, after the summit had lost its disks in an outage. It repeated on a cluster with a field that has no reference.

**Symptom.** The constant file in a reused path was archived alone. With `--file-count`, its image stayed partial and was never saved.

**Cause.** Only the reference showed that the camera has a mosaic (K31), so the file counted as a header edit.

**Fix.** Without a reference, the journal shows it: an earlier image with those pixels has several FITS files.

**Open.** An undated file, which equals a header edit of the previous exposure's.

**Failed attempt.** Letting undated files join too passes the open tests. An edited file of a night's directory is then processed again with the next exposure, which fails
`test_undated_edit_beside_new_files_is_only_archived_while_the_summit_knows_no_reference`.

**Cost.** Without a reference, a mosaic's file with an edited time is archived 42 s later.

**Test.** `tests/client/test_watch_camera_habits.py::test_dead_detector_stays_in_its_image_while_the_summit_knows_no_reference`, with expected failures for undated files.
