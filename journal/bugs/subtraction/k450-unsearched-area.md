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

**Small areas.** The stored footprint now has a mask of up to 512 by 512 cells and 2 KB, for undefined patches of at least 4 by 4 pixels and for the surroundings of saturated pixels in either image.
A light curve says `not_searched` there (`tests/search/test_detector_maps.py`). Searches and coverage ignore the mask, because nearly every detector has one.

**Failed attempt.** Adding the noisy cells of the variance model to the mask changed nothing in a test of 3 by 3 cells, and the model's median filter removes a smaller area.
`test_source_in_a_small_noisy_area_is_not_brighter_than_the_limit` is the expected failure.

**K400** is unchanged. The corners of a missing detector need a task whose only input is a reference file, which the manifest does not list and the scheduler cannot route. That was not attempted.
`test_position_on_a_missing_detector_is_listed` is the expected failure.

**Cost** of the mask together with K204, K490, K819 and K820. The least CPU time of one detector, in three alternating runs on a busy machine, in ms: 400 pixels, 14.4, 17.6 and 13.6 before, and 23.5, 15.0 and 14.9 after;
4,000 pixels, 151, 178 and 143 before, and 192, 155 and 165 after. In a profile, the scan for saturated pixels took 8 ms of the latter. The first versions of the tests for noisy lines and for dither had doubled the former.
