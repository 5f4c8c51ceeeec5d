# K373: A faint sky near the `BLANK` value was masked

**Found by.** An independent tester, at 9048708. It is a regression of K322.

**Symptom.** In an integer image with an HCOMPRESS scale and a sky within about 3 sigma of `BLANK`, 20 to 55% of the pixels became NaN. Transients were lost, and alerts were false.

**Cause.** The sky's distance from the marker was the median of the pixels beyond the scale. With the sky inside the scale, those are stars or the tail of the noise.

**Fix.** If an integer tile's quartiles put the sky's noise within the scale of the marker, only exact and overflowed markers are undefined. In 71 of the tester's pairs, false alerts fell from 62 to 0,
and all 284 transients were found, against 274, as before K322's fix. The totals of 142 pairs with saturated stars did not change.

**Cost.** In such a tile, a changed marker stays a pixel a few sigma below the sky. That is listed under K322.

**Test.** `tests/pipeline/test_difficult_frames.py::test_sky_near_the_blank_value_stays_defined_with_an_hcompress_scale`.
