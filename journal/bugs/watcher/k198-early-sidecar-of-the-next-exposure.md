# K198: The next exposure's early sidecar joined the previous image (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** A review.

**Symptom.** A camera wrote `night/E9.json` just after `night/E8.fits`. Every image of the night got the next exposure's sidecar.

**Cause.** A sidecar without a FITS file of its stem joined the only exposure in its directory, or filled an image's `--file-count`.

**Fix.** A sidecar with the next sequence number joins neither, and one with any later number waits for its exposure, as in K32. Among
several exposures it joins the one with its number. A sidecar that is replaced while its exposure waits is spooled (K190).

**Open.** A camera may rewrite a sidecar of one fixed name for the next exposure within `--settle` of the last FITS file. Another camera
updates its sidecar at that moment with the results of the readout. Both leave the same files, in the same order and at the same
times, and the watcher does not parse sidecars, so no rule is right for both. It takes the newer version.

**Cost.** A numbered sidecar whose exposure never comes is archived after `seal_timeout_s`.

**Tests.** In `tests/client/test_watch_camera_habits.py`:

- `test_early_sidecar_waits_for_its_own_exposure`
- `test_numbered_sidecars_of_a_backlog_join_their_mosaics`
- `test_sidecar_that_is_rewritten_for_the_next_exposure_within_the_settle_time_does_not_join`, which is expected to fail
