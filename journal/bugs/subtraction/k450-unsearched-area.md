# K450: An unsearched part of a detector looked like a non-detection

**Found by.** An independent tester.

**Symptom.** With a dead amplifier or a pointing offset, a source 4.6 magnitudes above the stated limit had no alert. The status was `ok`, the corners were
those of the whole detector, and a cone search was complete and empty. The problem entry began only at 75% of the image, and no search saw it.

**Cause.** A search looked only at a detector's status, and nothing stored which pixels were searched.

**Fix.** A pipeline returns `unsearched_boxes`. The footprint stores their sky corners, and the index has a gap for each, as for a failed detector.
The built-in pipeline samples 64 by 64 positions, keeps areas of 2 by 2 samples, adds one sample as a margin, and halves the resolution until 16 boxes suffice.
Streams send the areas with the footprints.

**Rejected.** A problem entry from 25% on also named an ordinary reference with 40% padding, so it still begins at 75%.
Smaller corners were no option: an offset along both axes leaves an L-shaped area, and a dead amplifier may lie inside.

**Limits.** Areas under 1/32 of the side may be unreported, so that bad columns and ordinary dithers cost no index rows. Saturated or noisy areas have no boxes.

**Test.** `tests/search/test_unsearched_areas.py`.
