# K160: A dead detector without the reference's file name left its image

Found by an independent tester. With reused paths, every exposure after the first stayed partial.

**Cause.** Only the name of a reference file made a repeated file a possible dead detector. The fix of K28 then declared
it as absent.

**Fix.** A time that no earlier version has counts too, if the reference has several files.

**Cost.** A version with an edited time is archived 42 s later.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_dead_detector_that_is_written_first_into_a_reused_path_stays_in_its_image`
