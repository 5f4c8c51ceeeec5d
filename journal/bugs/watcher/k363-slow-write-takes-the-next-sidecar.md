# K363: A slowly written exposure was stored with the next exposure's sidecar

**Found by.** An independent tester. It was a regression from K342.

**Symptom.** FITS files grew for some seconds, a detector never appeared, and the camera rewrote its sidecar during the wait. The image got the new sidecar, although the spool had its own.

**Cause.** The wait for missing detectors counted from the first write, and the snapshot's timeout still from the last. So the wait ended before the snapshot was due.

**Fix.** The snapshot's timeout also counts from the first write, when it is created and when it is restored.

**Cost.** None beyond that of K342.

**Test.** `tests/client/test_watch_timing.py::test_slowly_written_exposure_keeps_the_sidecar_that_the_next_exposure_overwrites`.
