# K256: A deferred notice detached the FITS records from their image

**Found by.** A review of an intermittent failure of `test_watcher_publishes_each_exposure_once_and_archives_each_version`.

**Symptom.** The watched directory was unreachable when the image `night` was saved, and then returned. The next exposure in
the same subdirectory got the ID `night+2` instead of `night_second`. A late detector became a separate image.

**Cause.** The files had no notice, so the next scan reported them as copies of saved bytes. `add_saved_aliases` then replaced
their records, which have the same fingerprints, with records of no submission. The image seemed to have no FITS file.

**Fix.** An alias never replaces the record of a submission.

**Cost.** One indexed query for each reported copy.

**Test.** `test_next_exposure_is_named_by_its_files` and `test_late_file_joins_its_image` in `tests/client/test_watch_deferred_notices.py`.
