# K273: Exposures under 5 s apart mixed after a dropped detector (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** A review.

**Symptom.** `night/E0/` lacked `a.fits`, and `night/E1/a.fits` appeared before the other files of its exposure, with a time 4 s later. It completed E0.

**Cause.** Files with the reference's names may differ by 5 s, because the clocks of readout hosts do. E0 was submitted as soon as it had each name.

**Fix.** Files from several directories whose times differ by over half of the exposure's duration wait 10 s, also before they join a submitted image. The other files of the
next exposure then repeat a detector, which divides them. K217 has the same rule.

**Open.** Reused paths in one directory. When the next exposure's first file has settled, the directory is that of one exposure with skewed clocks, and waiting does not help:
the next write leaves either a mixed snapshot or a whole one that the camera has overwritten. Dividing such files would make every image of a camera with skewed clocks partial.

**Failed attempt.** Without the allowance of 5 s, the open test passes, and `test_hosts_whose_clocks_differ_by_more_than_a_short_exposure_write_one_image` fails.

**Cost.** 10 s for each short exposure from several directories with skewed clocks.

**Tests.** `tests/client/test_watch_layouts.py::test_exposure_does_not_take_its_dropped_detector_from_one_that_is_four_seconds_later`, and
`tests/client/test_watch_reused_paths.py::test_exposures_under_five_seconds_apart_do_not_mix_in_reused_paths`, which is expected to fail.
