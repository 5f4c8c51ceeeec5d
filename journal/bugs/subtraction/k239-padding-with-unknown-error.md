# K239: Padding with an unknown compression error stayed unmasked

**Found by.** An independent tester.

**Symptom.** Zero padding in a reference gave 29 false alerts after `fpack` and `funpack`, and a padded corner gave 27 with `fpack -h -s
2.5`. Neither batch had a warning.

**Cause.** Padding is found as pixels within their quantization error of one value. A decompressed file keeps the dither but not `ZSCALE`,
so its error was taken as zero. HCOMPRESS with a scale changes the padding near its edge by more than the quantization step.

**Fix.** Dither is uniform and uncorrelated, and a quiet amplifier (K178) is Gaussian. The quietest segments of 32 pixels are tested for that,
give the value and each row's error, and the existing search for quantized padding does the rest. A narrow band near the padding's value, between
a mask and a sharp step to sky that is over 4 sigma away, is masked too. An HCOMPRESS scale can flatten quiet sky, which was masked silently; such
a file now counts as not dithered, so a region with a source is searched, and the batch names a masked one.

**Result.** Both pairs give their 4 transients and no other alert. The masks of the real sample files and of every unpadded image of the earlier
testers are unchanged, as are those of 23 difficult skies in 4 encodings.

**Failed attempts.** The first version masked 89% of a decompressed sky of 0.1 counts; it now shares the test of K233. One error for all rows
left M13 unmasked, whose steps follow the stars. Adding the HCOMPRESS scale to each pixel's error was not built: at 2.5 sigma, sky lies in the range
of one value too.

**Cost.** 0.5 ms of CPU time for an image of 256 x 256 pixels and 16 ms for one of 16 megapixels. With padding the latter takes 0.25 s in all,
and 1.3 s if it was decompressed. Such padding can get a warning, as can padding with an HCOMPRESS scale. There, more of the padding that is not zero
stays unmasked and is named.

**Test.** `tests/pipeline/test_quantized_padding.py`: `test_padding_with_an_unknown_compression_error_gives_no_alert` and `..._is_masked`;
`test_decompressed_sky_is_not_padding` and `test_sky_near_the_value_of_adjacent_padding_is_not_its_fringe` are the controls.

**Open.** A narrow gap without a run resembles a dark lane, and stays unmasked without a warning (K301). HCOMPRESS with a scale mixes padding at the sky's level with the sky, in about two columns at its edge and in most of a narrow gap. It also
spreads the dither of padding that is not zero beyond any run; the batch usually names both
(`test_padding_that_hcompress_mixes_with_sky_or_dither_gives_no_alert`, which is expected to fail).

**Later.** Such input is now [flagged or refused](../../decisions/lossy-input.md).
