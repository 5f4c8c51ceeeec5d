# K152: A watcher added its files to another exposure's partial image

Found by an independent tester. A second camera had only detectors that the image lacked, and `fetch` returned two
exposures.

**Cause.** After a conflict, a missing name was enough to join an image. A partial declaration also claimed to have
every file, which lets it continue another camera's upload.

**Fix.** The first lookup key (K26) is the exposure's time, and refused files join only an image with the same key. A
partial declaration no longer sets `is_single_host`.

**Cost.** Files that only an undated image or one of another client lacks become `ID+2`.

**Tests.**

- `tests/client/test_watch_conflicts.py::test_refused_file_that_the_image_lacks_joins_it_only_with_its_time`
- `tests/client/test_watch_camera_habits.py::test_partial_image_does_not_claim_to_have_every_file`
