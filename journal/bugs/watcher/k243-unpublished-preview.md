# K243: A detector with an unpublished preview got no alerts, or got them twice (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** A preview preceded its mosaic in an outage. If the preview was lost, its detector had no alerts. If it survived, the mosaic
stayed partial, or, with the reference's file names, published that detector again.

**Cause.** The detector's file waits for the preview's batch (K191), and the mosaic is submitted without it. `has_processed_preview`
outlived a lost preview, and the file joined a submitted image only under a declared name.

**Fix.** Each scan computes that flag again. The file also joins a pending image of its directory that has a placeholder.

With the reference's names, the mosaic declared the file as a missing science file, which a later declaration cannot change. A detector that has a submitted
preview is now declared as a placeholder. A preview also no longer counts as a recent image with one file, which ended its mosaic's wait.

On a cluster, the alerts still came twice. For the sake of release 0.3.0, a ledger and `reprocess` took every late file with a name of the reference for a detector. They now do so only if
the image is of an old release, or had declared that name.

**Open.** A preview that appears only after its partial image was submitted with the reference's names, and over `--settle` before the detector's file. That name is
already declared. Withholding the preview until the file appears was rejected: if it never does, the preview is that detector's only data.

**Failed attempt.** Declaring every absent detector as a placeholder passes the open test. No batch then names its missing detectors, which
fails `test_image_with_most_files_goes_before_its_deadline_and_the_last_file_joins_it`.

**Cost.** If the previewed detector's file never appears, the batch names it `unnamed/N`.

**Tests.** `tests/client/test_watch_previews.py`, in which `test_late_detector_whose_preview_follows_its_image_is_processed_once` is expected to fail, and
`tests/references/test_cluster_supplements.py::test_late_file_that_is_only_archived_gets_no_alerts_under_a_name_of_the_reference`.
