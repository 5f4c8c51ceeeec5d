# K280: Quantized exposures of one field got no alerts under a reused path (partly open)

**Found by.** An independent tester.

**Symptom.** With `fpack -q 4` and a crowded field or an uneven pixel response, most new exposures were archived as later versions.
If they waited for a detector, the spool discarded each in favor of the next, and it was never archived.

**Cause.** The compressor estimates its step from neighboring pixels, so static structure sets it. The tolerance of three steps then exceeded the noise.

**Fix.** The sample now includes the dither, so it has the decoded values. Without an equal time of day, a file is a version only if every pixel is within half a step, which is the error of
one encoding. Two independent encodings pass that for 32 pixels with a probability of 1e-4 even without noise, and of about 1e-6 with noise of a quarter of a step.
Tiles are compared only with the last tiles under their path, so that probability does not grow over a night.

**Open.** Alerts are repeated if a file is quantized twice before the watcher has submitted the first result, and it is undated or its time is edited. Its errors are then those of another exposure, and dropped alerts are worse.
A match remains possible if the noise is under about a tenth of the step, and the two encodings have the same dither or one file is not quantized.

**Failed attempts.** A tolerance of a whole step passes the first open test. With noise of a quarter of a step, 12,934 of 100,000 simulated new exposures then
match the previous one, and none do with half a step. Taking tiles with another time for a new exposure passes the second. It fails
`test_quantized_mosaic_with_an_edited_time_is_only_archived`, because every time correction of such tiles then repeats its alerts (K24).

**Cost.** The first open trigger, whose files the wider tolerance recognized.

**Tests.** In `tests/client/test_watch_encodings.py`, `test_exposures_whose_static_structure_sets_the_quantization_step_are_processed`,
`test_next_exposure_with_the_same_static_structure_does_not_replace_a_spooled_one` and
`test_undated_file_that_is_quantized_twice_is_only_archived`. `tests/client/test_pixel_samples.py` compares the dither with astropy's.
`test_undated_tiles_that_are_quantized_twice_between_two_scans_are_only_archived` and
`test_exposure_whose_noise_is_far_below_the_quantization_step_is_processed` are expected to fail.
