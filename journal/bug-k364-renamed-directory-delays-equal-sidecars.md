# K364: After a directory was renamed, all but one of its equal sidecars got late notices

**Found by.** An independent tester. It was a regression from K360.

**Symptom.** A saved night with one constant sidecar in each exposure was renamed. Only one copy got its notice at once, and the others waited for `seal_timeout_s`.

**Cause.** The journal returns one image ID for all copies, and their distances were measured to the FITS files of that image alone. Depth inside an exposure's directory also counted.

**Fix.** Distances are measured to all moved FITS files. A sidecar in or below a moved FITS file's directory has the distance 0.

**Cost.** K360's fix does not cover a next exposure's sidecar below the directory into which FITS files have moved (see K366).

**Test.** `tests/client/test_watch_timing.py::test_equal_sidecars_of_a_renamed_directory_are_reported_at_once`.
