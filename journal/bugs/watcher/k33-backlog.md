# K33: A backlog delayed fresh images

Found by an independent tester. With 800 exposures of 189 files, the watcher submitted nothing for over 150 s.

**Cause.** One scan read and planned every file before it returned any image.

**Fix.** A scan reads at most 512 files or 1 GiB, the newest first, and plans a bounded number of images. An exposure
waits while its source has unread files of about its age. The first attempt still took 9 s for each scan, because a slow
scan made every directory due again, with one journal query for each file. A limit on those listings and one query for
each directory brought that to 1 to 2 s on a loaded host.

**Cost.** If a backlog has two versions of an exposure, the newer one may get the alerts.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_backlog_is_read_in_parts_and_the_newest_exposure_goes_first`
