# K32: An early sidecar took the image ID

Found by an independent tester. `E001` was saved with only `meta.json`, and the pixels became `E001+2`.

**Cause.** Files without a FITS file expected no others.

**Fix.** Sidecars whose ID is unused wait for `seal_timeout_s`, counted from the first version so that a growing log is
archived too. A suffix for such images was rejected, because it changes documented IDs and still separates the sidecar
from its exposure.

**Cost.** An image without any FITS file is submitted ten minutes later, except with `--settle 0` or a complete
`--file-count`. Exposures longer than `seal_timeout_s` need a higher setting.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_sidecar_that_precedes_its_exposure_waits_for_it`
