# K297: A late sidecar joined only the latest image of its night

**Found by.** An independent tester.

**Symptom.** `night/E0.json` arrived after E1. With `--file-count`, E0 stayed partial. A waiting `night/E1.fits` could take that sidecar for its own.

**Cause.** A sidecar has no time, so the only candidate was its source's latest image.

**Fix.** Before the files of a source are divided, each sidecar is looked up by its stem, or else by its subdirectory, among the submitted FITS files.
It joins their image if that lacks only sidecars, and no waiting FITS file has the same prefix.

**Cost.** With `--file-count`, up to two journal queries in each scan for each waiting sidecar.

**Test.** `tests/client/test_watch_layouts.py::test_late_sidecar_joins_its_own_image_after_later_exposures`.
