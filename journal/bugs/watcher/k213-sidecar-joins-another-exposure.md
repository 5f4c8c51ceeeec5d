# K213: A sidecar joined another exposure, and replaced its dropped detector

**Found by.** An independent tester.

**Symptom.** In a night's directory, `E1.json` or `E1/meta.json` was stored with exposure E0. With `--file-count`, an image that
lacked a detector was then saved as whole.

**Cause.** A sidecar without a FITS file of its stem joined the only unsubmitted exposure, whatever its path.

**Fix.** K198 covers the next number in a file name. A sidecar now also stays out of an exposure whose files share another number
in a directory, or before their detector's number. It waits for its own exposure.

**Cost.** Such a sidecar whose exposure never comes, or was submitted earlier, is archived after `seal_timeout_s`.

**Test.** `tests/client/test_watch_layouts.py::test_sidecar_*`.
