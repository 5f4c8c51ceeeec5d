# K366: An exposure that moves into a subdirectory takes the next exposure's constant sidecar (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. K360's fix left it.

**Symptom.** A camera moves `night/E1_*` to `night/done/`, and copies one constant sidecar with `cp -p` to `night/E2_config.json`. That copy gets a notice under the earlier ID. With `--file-count`, `E2` stays partial and gets no notice.

**Cause.** In `planner._report_saved_sidecars`, a sidecar in an ancestor directory of the moved FITS files has the distance 0, like one beside them.

**Fix.** None was attempted, for lack of time to test one. A larger distance for ancestors would separate the two, but would delay the notice of a moved sidecar above its FITS files that has an equal one beside them, as in K364.

**Cost.** None.

**Test.** `tests/client/test_watch_timing.py::test_exposure_that_moves_into_a_subdirectory_leaves_the_constant_sidecar_of_the_next`, with an expected failure.
