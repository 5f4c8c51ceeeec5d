# K95: Padding and overscan stayed unmasked

**Found by.** An independent tester.

**Symptom.** Stars behind dithered padding or a narrow chip gap were confident alerts. A section with `*` was ignored, and the
overscan hid a transient.

**Cause.** Runs were sought in every sixteenth row only, at aligned columns, and by exact equality. The pattern of a section
lacked IRAF's wildcard.

**Fix.** Every row and column is probed at each eighth pixel, which no run of 16 escapes. A pixel stands for a range of values,
half its tile's quantization step to each side, and a run is pixels whose ranges share a value. Exact pixels are the case of a
range of zero. In a quantized image, a run only proposes a value. The region is built from solid blocks, because a flood fill
leaks into coarsely quantized sky. K178 has the rule, its measurements and its cost.

**Cost.** The search reads a quarter of each image's pixels. A few sky pixels that touch quantized padding are masked with it.

**Test.** `tests/pipeline/test_masks.py`: `test_padding_is_masked_at_any_position`, `test_quantized_padding_gives_no_alert`,
`test_section_with_a_wildcard`; `test_coarsely_quantized_sky_is_not_padding` is the control.

**Open.** With a step of about the noise or more, padding at the sky's level can stay unmasked: a few columns, the tip of a corner, strips a few
pixels apart, or any padding beside sky whose noise is far below the step. The batch names the region. For the last case no fix exists without dithering:
that sky decodes to the padding's value, so a star behind the padding and a real new source give identical files
(`test_quantized_padding.py::test_padding_that_equals_the_sky_around_it_gives_no_alert`).

At `-q 4`, a strip of one column at the sky's level is masked, but an isolated patch of 4 x 20 pixels is not, and has no warning
(`test_small_patch_of_padding_at_the_sky_level_is_masked`). A core of 3 blocks instead of 8 masked that patch, and also 36 to 2,255 pixels of
quiet sky in 17 of 48 unpadded images, of which none has a masked pixel now.

**Later.** Such input is now [flagged or refused](../../decisions/lossy-input.md).

**Plug-ins.** The test around each alert read pixels that a plug-in may have overwritten. It now reads the copy that the relay decodes for its own registration
(`test_open_finds.py::test_plugin_that_overwrites_its_pixels_keeps_the_flag_of_a_padded_patch`).
