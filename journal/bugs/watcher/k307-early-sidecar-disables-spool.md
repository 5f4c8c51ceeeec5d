# K307: An early sidecar turned off the spool

**Found by.** An independent tester.

**Symptom.** A sidecar preceded its FITS files by 45 s. An exposure that lacked a detector was then lost when its paths were reused, and a file did not wait for its announced extension.

**Cause.** Only fresh exposures are spooled, and their age was that of their oldest file.

**Fix.** For the spool and for the wait of K216, the age is that of the first FITS file.

**Cost.** None.

**Test.** `tests/client/test_watch_reused_paths.py::test_exposure_whose_sidecar_is_45_seconds_early_is_spooled`.
