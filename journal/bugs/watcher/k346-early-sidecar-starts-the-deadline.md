# K346: A sidecar that appeared when the shutter opened started the deadline

**Found by.** An independent tester.

**Symptom.** After a long exposure, a prompt batch was flagged late. The watcher did not wait for slower detectors, and with a dead one the summit waited `seal_timeout_s`.

**Cause.** The declared readout time and the wait for detectors counted from the first file of any kind.

**Fix.** Both count from the first of the complete FITS files (K342).

**Cost.** None.

**Test.** `tests/client/test_watch_timing.py::test_early_sidecar_starts_neither_the_deadline_nor_the_wait_for_detectors`.
