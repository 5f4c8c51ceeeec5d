# K242: An exposure's own sidecar was excluded (partly open)

**Found by.** An independent tester.

**Symptom.** `20260301_030000.json` did not join `20260301_030030_D000.fits`, nor `E/host0/meta.json` the files in `E/host1/`.
With `--file-count`, the image stayed partial.

**Cause.** The fix of K213 took every other number for that of another exposure, except a time after a `T`.

**Fix.** A date with a time of day, with any separators, and a Unix time are exempt too.

**Open.** Numbered directories. These paths have the form of `night/E0/meta.json` and `night/E1/`, where joining mixes two exposures and
can hide a dropped detector. That is worse, so the fix of K213 stays.

**Cost.** A sequence number that looks like a timestamp keeps only the next exposure's sidecar out of an image.

**Test.** `tests/client/test_watch_layouts.py::test_sidecar_whose_number_names_no_exposure_joins_its_image`, with an expected failure.
