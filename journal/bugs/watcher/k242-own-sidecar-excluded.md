# K242: An exposure's own sidecar was excluded (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** `20260301_030000.json` did not join `20260301_030030_D000.fits`, nor `E/host0/meta.json` the files in `E/host1/`.
With `--file-count`, the image stayed partial.

**Cause.** The fix of K213 took every other number for that of another exposure, except a time after a `T`.

**Fix.** A date with a time of day, with any separators, and a Unix time are exempt too.

**Open.** In two layouts, cameras with opposite meanings leave the same files at the same times, so no rule is right for both. Joining would
let an image count as saved with another exposure's sidecar in place of its own, so the sidecar stays out.

- Numbered directories. `E/host0/meta.json` and `E/host1/` differ only in their words from `night/E0/meta.json` and `night/E1/`. Letting the sidecar join once its
  directory has had no FITS file for `seal_timeout_s` was considered, but an aborted exposure leaves that too.
- Several waiting exposures in one directory, and a sidecar whose timestamp lies between theirs. It may follow the first or precede the second. The order of
  the whole series does not decide, because one dropped or stale sidecar reverses it.

**Failed attempt.** Ignoring the numbers of directories passes the first open test, and fails `test_sidecar_in_the_directory_of_the_next_exposure_waits_for_it`.

**Cost.** The exemption caused K260.

**Test.** `tests/client/test_watch_layouts.py::test_sidecar_whose_number_names_no_exposure_joins_its_image` and
`test_sidecars_with_other_timestamps_join_the_exposures_of_a_backlog`, with an expected failure for each open trigger.
