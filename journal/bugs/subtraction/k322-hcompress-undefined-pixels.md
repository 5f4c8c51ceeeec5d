# K322: HCOMPRESS with a scale turned undefined pixels into false alerts

**Found by.** A review, as a lead.

**Symptom.** With 1% of NaN or `BLANK` pixels, or one masked block, a pair had up to 1,000 false alerts, dozens of them without a warning. Files of `fpack -h -s` and of astropy both showed it.

**Cause.** An undefined pixel is stored as a marker integer, which lossy HCOMPRESS changes like any other value. Decoders recognize only the exact marker. The others became values
near the lowest integer, or overflowed to the highest.

**Fix.** `fits/hcompress.py` reads each tile's scale, and takes a value within that distance of the marker as undefined, modulo the integer's range. Without an overflow, it must also be
nearer than 0.4 times the sky's distance, because `fpack` puts the marker only ten steps below a tile's lowest value. In 12 pairs of `fpack` with undefined pixels, none stays unmasked and no alert is false.

**Failed attempt.** With `BLANK = -32768`, an overflowed marker equals a saturated pixel. Masking both gave 2 to 7 false alerts on saturated stars, so high values among bright pixels now stay.

**Cost.** One more pass over such a file's tiles. In floating-point tiles with undefined pixels, the lowest sky pixels are masked too: 0.04% at `-s 2.5`, and 2.4% at `-s 4 -q 16`, if the sky is flat.
Of a darker part of such a tile, 7 to 97% can be masked (K375, open). A faint integer sky near `BLANK` was masked too (K373, fixed).

**Test.** `tests/pipeline/test_difficult_frames.py`: `test_undefined_pixels_stay_undefined_with_an_hcompress_scale` and
`test_saturated_stars_are_not_taken_for_undefined_pixels_with_an_hcompress_scale`.

**Open.** If an integer sky's noise reaches within the scale of `BLANK`, changed markers look like sky and stay defined (K373), as they did before this fix
(`test_block_of_blank_values_stays_undefined_with_an_hcompress_scale`).

**Later.** Such input is now [flagged or refused](../../decisions/lossy-input.md).
