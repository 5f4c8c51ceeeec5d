# K364: After a directory was renamed, all but one of its equal sidecars got late notices (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. It was a regression from K360.

**Symptom.** A saved night with one constant sidecar in each exposure was renamed. Only one copy got its notice at once, and the others waited for `seal_timeout_s`.

**Cause.** The journal returns one image ID for all copies, and their distances were measured to the FITS files of that image alone. Depth inside an exposure's directory also counted.

**Fix.** Distances are measured to all moved FITS files. A sidecar in or below a moved FITS file's directory has the distance 0.

**Open.** An independent tester found the same symptom when top-level directories `E0/`, `E1/` and `E2/` are renamed, together or 6 s apart. Only the last exposure's sidecar got a notice at its new path within 55 s. The tester did not wait for `seal_timeout_s`. Nothing is lost or repeated, and this trigger is no regression. From reading the code, `journal.find_saved_content` returns one image ID for all copies, while `planner._report_saved_sidecars` requires that image to have moved within the sidecar's source, and each top-level directory is its own source. No fix was attempted for this trigger.

**Cost.** K360's fix does not cover a next exposure's sidecar below the directory into which FITS files have moved (see K366).

**Test.** `tests/client/test_watch_timing.py::test_equal_sidecars_of_a_renamed_directory_are_reported_at_once`, and `test_equal_sidecars_of_renamed_exposure_directories_are_reported_at_once`, with an expected failure for top-level directories.
