# K31: A dead detector that came first was split from its image

Found by an independent tester. In a reused directory, the constant file was archived alone, and the image lacked it for
ever.

**Cause.** Its pixels repeated, and no file with new pixels was complete yet.

**Fix.** A repeated file with the name of a reference file waits 42 s for neighbours. It joins them by the usual rule
for times, and no longer needs equal time cards.

**Cost.** A copy without time cards, or a version with an edited time, is handled 42 s later.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_dead_detector_that_is_written_first_into_a_reused_path_stays_in_its_image`
