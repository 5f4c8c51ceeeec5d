# K243: A detector with an unpublished preview got no alerts, or got them twice (partly open)

**Found by.** An independent tester.

**Symptom.** A preview preceded its mosaic in an outage. If the preview was lost, its detector had no alerts. If it survived, the mosaic
stayed partial, or, with the reference's file names, published that detector again.

**Cause.** The detector's file waits for the preview's batch (K191), and the mosaic is submitted without it. `has_processed_preview`
outlived a lost preview, and the file joined a submitted image only under a declared name.

**Fix.** Each scan computes that flag again. The file also joins a pending image of its directory that has a placeholder.

**Open.** With the reference's names, the mosaic declares the file as a missing science file, which a later declaration cannot change.
Declaring it as a sidecar would drop its alerts if the preview is lost. Withholding the whole mosaic would keep it from the summit for
the whole outage. Neither was implemented.

**Tests.** `tests/client/test_watch_previews.py::test_detector_whose_preview_*`, with an expected failure.
