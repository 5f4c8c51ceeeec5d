# K239: Padding with an unknown compression error stays unmasked (open)

**Found by.** An independent tester.

**Symptom.** Zero padding in a reference gave 29 false alerts after `fpack` and `funpack`, and a padded corner gave 27 with `fpack -h -s
2.5`. Neither batch had a warning.

**Cause.** Padding is found as pixels within their quantization error of one value. A decompressed file keeps the dither but not `ZSCALE`,
so its error is taken as zero. The error of an HCOMPRESS scale above 0 is not counted.

**Attempts.** None. The first needs the step to be estimated from the pixels, without masking a quiet amplifier (K178).

**Test.** `tests/pipeline/test_quantized_padding.py::test_padding_with_an_unknown_compression_error_gives_no_alert`, which is expected to
fail.
