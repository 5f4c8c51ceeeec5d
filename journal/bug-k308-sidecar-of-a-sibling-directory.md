# K308: After one missing sidecar, each image takes the next exposure's (open)

**Found by.** An independent tester.

**Symptom.** A camera alternates between `night/A/` and `night/B/`, and writes `meta.json` first. With `--file-count`, an exposure without a sidecar takes that of the other directory, and so does each later one.

**Cause.** The fix of K213 separates sibling directories only if their names differ in numbers, because `E/control/meta.json` belongs to `E/host1/`.

**Open.** No fix has been attempted. One would exclude a sidecar whose directory has had FITS files of another image.

**Test.** `tests/client/test_watch_layouts.py::test_sidecar_in_an_unnumbered_sibling_directory_waits_for_its_exposure`, which is expected to fail.
