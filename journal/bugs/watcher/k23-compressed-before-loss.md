# K23: An exposure that was compressed while unsaved lost its alerts

Found by an independent tester. The summit lost its disks, and the watcher uploaded only the version without alerts.

**Cause.** A later version was marked as archive-only as soon as the summit held the original.

**Fix.** The version waits until the original is saved or has its batch. If the original is lost, the version is
processed. An emptied summit's "not found" does not prove the loss, and acting on it would publish twice. The watcher
therefore declares the image again, and gives a file up only after the summit has lacked it for 10 s while in contact
with another site.

A randomized camera found two races in the first form of this fix. An original that was given up in the middle of a
scan left its version without alerts, so removals now wait for the scan. A file that changed just before its upload was
stored in the original's image and then submitted again, so an upload now requires the journaled digests.

**Cost.** Later versions stay on the camera's disk during an outage. A lost original is listed as partial for
`seal_timeout_s`.

**Tests.**

- `tests/client/test_watch_delivery.py::test_compressed_version_gets_the_alerts_of_an_original_that_no_site_has`
- `tests/client/test_watch_delivery.py::test_compressed_version_waits_while_an_emptied_summit_is_cut_off`
- `tests/client/test_watch_delivery.py::test_version_is_processed_if_its_original_is_given_up_during_a_scan`
- `tests/client/test_watch_delivery.py::test_file_that_is_edited_just_before_its_upload_is_processed_once`
