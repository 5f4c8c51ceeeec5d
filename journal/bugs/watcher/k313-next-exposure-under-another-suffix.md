# K313: An undated exposure under another FITS suffix joined the previous image

**Found by.** An independent tester, with an edited file. A review showed that it affects new exposures too.

**Symptom.** After `a.fits` was submitted, an undated `a.fits.fz` with other pixels joined that image as a late detector. On a real cluster, its supplementary image had no alerts ("no file pairs").

**Cause.** The planner refused a late file with the name of a submitted one, but compared the names with their suffixes.

**Fix.** The same check applies to a complete file without a time of day whose path differs from a submitted one only in its FITS suffix. It is an image of its own, unless its detector cards are new.

**Cost.** An undated file that is compressed and at once quantized again is not recognized as a version (K280). It now repeats its alerts, as it already did under an unchanged suffix.

**Test.** `tests/client/test_watch_encodings.py::test_next_undated_exposure_with_another_suffix_is_not_a_late_detector`.
