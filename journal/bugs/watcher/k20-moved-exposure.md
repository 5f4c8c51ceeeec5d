# K20: A moved exposure with a taken ID was never uploaded

Found by an independent tester. The watcher printed "saved" for an exposure that no site had, and then skipped its moved
files as copies.

**Cause.** It compared the summit's manifests with its files by name.

**Fix.** The journal has each file's digest, and only a manifest with that digest counts. A pending file that has moved
is found by its digest and uploaded from its new path. That also fixes a suspected bug that reproduced: moved files were
not uploaded again to an emptied summit under their ID.

**Cost.** One status request before each upload, and one journal row for each file.

**Tests.**

- `tests/client/test_watch_delivery.py::test_moved_exposure_whose_id_is_taken_is_uploaded`
- `tests/client/test_watch_delivery.py::test_files_that_moved_while_unsaved_are_uploaded_again_under_their_id`
- `tests/client/test_watch_delivery.py::test_journal_of_release_0_5_is_continued_and_nothing_is_processed_again`
