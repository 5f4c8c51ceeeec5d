# K30: A FITS file without data kept its image partial

Found by an independent tester. `header.fits` beside the detectors delayed the alerts, and the image was never saved.

**Cause.** Any FITS file without data counted as cut off before its first extension.

**Fix.** It is a sidecar, unless `.fz`, `NEXTEND` or the reference shows that an extension must follow. `EXTEND` is no
evidence, because astropy writes it by default.

**Cost.** None.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_fits_file_without_data_is_a_sidecar`
- `tests/client/test_watch_camera_habits.py::test_detector_file_with_only_its_primary_header_is_unfinished`
