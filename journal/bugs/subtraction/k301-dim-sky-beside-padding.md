# K301: Dim sky beside padding was masked

**Found by.** An independent tester.

**Symptom.** In an uncompressed file, 24 columns at 30% of the sky beside a gap of zeros were masked silently, and lost two transients. With an HCOMPRESS
scale, so was a dark lane without any padding. No release had this bug.

**Cause.** The fix of K239 sought the padding's fringe in every file, and took any narrow band within 6 sigma of its value.

**Fix.** The fringe is sought only with an HCOMPRESS scale or the dither of an earlier compression, only beside a mask, and its median must be the padding's value.

**Cost.** A narrow gap that HCOMPRESS has left without a run stays unmasked, as does the fringe of an integer image that was decompressed from it (K239).

**Test.** `tests/pipeline/test_quantized_padding.py`: `test_dim_sky_beside_padding_is_not_masked` and `test_dark_lane_is_not_masked_after_hcompress`.
