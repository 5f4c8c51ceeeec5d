# K308: After one missing sidecar, each image takes the next exposure's (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** A camera alternates between `night/A/` and `night/B/`, and writes `meta.json` first. With `--file-count`, an exposure without a sidecar takes that of the other directory, and so does each later one.

**Cause.** The fix of K213 separates sibling directories only if their names differ in numbers, because `E/control/meta.json` belongs to `E/host1/`.

**Failed attempts.** Excluding every sidecar in a sibling directory passes the test, but no image of a camera with `raw/` and `meta/` then gets its sidecar or is saved.
Excluding it only if its directory has had FITS files of another image misses the first exposure, because `B/` has had none yet. It also excludes every sidecar of `meta/` once one FITS file has been there.

**Open.** When the image is submitted, `A/a.fits` with `B/meta.json` cannot be told from `raw/a.fits` with `meta/weather.json`.

**Cost.** None, because nothing has changed.

**Test.** `tests/client/test_watch_layouts.py::test_sidecar_in_an_unnumbered_sibling_directory_waits_for_its_exposure`, which is expected to fail.
Both attempts fail `test_sidecar_in_a_directory_for_sidecars_joins_its_exposure`.
