# K280: Quantized exposures of one field got no alerts under a reused path (fixed; the rest is outside the fault model)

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

## With exposure keys

Keys ended the dropped alerts, and the tests above went with the old watcher. One trigger remained: a corrected time changes the key, and fpack changes the
data digest, so nothing connected the two files. Lossless tile compression had the same effect.

**No rule gives both histories their outcome.** `encode_twins` builds two exposures that differ in over 1,000 pixels and quantize to equal bytes. One history
needs alerts and the other none, so the file is withheld as `repeated_pixels`, and an operator decides.

**Fix.** The journal keeps 64 pixels of each file's first image. A new data digest inherits the first image of a sample that agrees within half the larger step.
The sample only withholds; it never assigns a file, which was the cause of the old watcher's bugs. The decoder is that of release 0.6.0, because the client has no numpy.

| Option | Result |
| --- | --- |
| Same path, or equal other header cards | Withholds every exposure of a camera that reuses paths, or has a minimal header. |
| Overlapping exposure intervals | Misses a correction by more than one exposure, such as TAI to UTC. |
| A lossy file may not open a key | Withholds a camera that writes fpack itself. |
| The sum of both half steps as the tolerance | 13% of exposures match their predecessor at 32 pixels, as measured above. |
| The last N samples of each detector | A limit that users must know, and a linear scan. |
| SQLite's R*Tree over five pixels' intervals | Chosen. No limit on the history. |

**Left.** We first held that a lost journal left no evidence. That was wrong: [the ledgers now keep the samples](k26-lost-journal.md). What remains is a key change together with two unseen quantizations, tiles other than Rice or gzip rows, or under eight distinct values in the sample. Each needs a camera that breaks its promise of a constant key.

**Tests.** `tests/watcher/test_changed_identity.py`.

`tests/watcher/test_open_identities.py` has the expected failures for other tiles and for two quantizations. Withholding every file without a sample would stop the alerts of a camera that writes such tiles.
A sample from a worker, which decodes every format, was not attempted.
