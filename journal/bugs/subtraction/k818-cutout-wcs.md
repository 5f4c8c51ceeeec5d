# K818: a cutout kept a small pointing error

**Found by.** An independent tester. With a science WCS that was wrong by 4 arcseconds, all three cutouts put the alert's position 16 pixels from its source.

**Cause.** A cutout took the reference's WCS only above two thresholds, and the alerts took it always.

**Fix.** Both take it whenever stars confirm the registration. The thresholds are deleted.

**Test.** `test_cutouts.py::test_cutout_has_the_references_wcs_if_the_science_wcs_is_absent_or_wrong`. The test of centered cutouts had expected a WCS that was wrong by 0.8 pixels,
and now expects the right one with the same tolerance.
