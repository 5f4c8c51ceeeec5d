# K360: A moved exposure took the next exposure's constant sidecar (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. It was a regression from K274.

**Symptom.** A camera renamed `night/E0` to `night/done/E0`, and copied one constant sidecar with `cp -p` into `night/E1`. That copy got a notice under the earlier ID, and `E1` stayed partial.

**Cause.** A moved FITS file made every sidecar with its image's bytes count as moved, anywhere in the night's directory.

**Fix.** Of several equal sidecars, only the nearest to the moved FITS files counts as moved.

**Open.** Undated files with the reference's names wait 42 s after a move (K31), but their sidecar is reported at once. An early copy is then the only one, and counts as moved. K366 is a further trigger.

**Cost.** A moved sidecar waits `seal_timeout_s` for its notice if an equal one is nearer to the moved FITS files, unless it is in or below their directory (K364).

**Test.** `tests/client/test_watch_timing.py::test_moved_exposure_leaves_the_constant_sidecar_of_the_next`, with an expected failure for the open trigger.
