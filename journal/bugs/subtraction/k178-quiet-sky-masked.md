# K178: Quiet sky was masked as quantized padding

**Found by.** An independent tester.

**Symptom.** Beside a bright galaxy, after `fpack -t 100,100` or `-q 1`, 29 or 30 of 30 alerts vanished silently. No release had
this bug.

**Cause.** The fix of K95 compared pixels with more than their own quantization error: a step of their row's tiles, times 1.25. Quiet
sky exceeds the true error only slightly, so that margin hid the evidence of its noise.

**Fix.** Each pixel has the error of its own tile, and every pixel of padding is within that error of one value. Dithered sky with
noise `s` has about `0.8 s / step` of its pixels out of that range, however coarse the step. A region is built from blocks in range
that the sky does not fill by chance, and is sky if it has isolated outliers. Without dithering, quiet sky can be exactly constant.
Such a region is searched if it shows a source and masked if not, and the batch names it either way.

**Not chosen.**

| Option | Outcome |
| --- | --- |
| Cap a row's step, and mask only solid regions (the first fix) | Still masked sky whose noise is under a fifth of the step. |
| Judge a region by the other frame's stars | Not built. It needs the registration, which needs the masks. A source that the region shows decides without that frame, and one that only that frame shows may be a real change. |
| Count every outlier as noise | Four columns of sky between two padded strips left both unmasked. |

**Result.** 1,728 pairs of 256 x 256 pixels: 7 shapes of padding or none, 3 levels, 6 steps from `-q 16` to `-q 0.25`, 2 tilings, with and
without dithering, and half of the frame at 1, 1/5 or 1/30 of the other's noise.

| Pairs | Before | After, named in the batch | After, silent |
| --- | --- | --- | --- |
| Transient lost | 49, all silent | 7, none dithered | 0 |
| False alerts, transient found | 716, all silent | 326 | 32 |

Of the 576 pairs with one noise level, 38 have false alerts, against 210 before, and all are named. The 32 silent pairs have two noise
levels and two thirds of the frame padded; such a pair has false alerts with NaN and no compression too (K204).

**Cost.** To read and mask a quantized image of 16 megapixels with padding takes about 2.4 s of CPU instead of 1.4 s on a busy
machine, and up to 39 bytes a pixel instead of 11. Quiet sky with a gradient at `-q 1` takes 6 s instead of 2 s. A quantized image without
runs takes 16 bytes a pixel instead of 8. Ordinary padding without dithering gets a warning, unless it is zero and far from the sky.

**Test.** `tests/pipeline/test_quantized_padding.py`, and in `test_masks.py`
`test_amplifier_whose_noise_is_far_below_the_quantization_step_is_not_padding` and `test_quiet_sky_beside_a_noisy_galaxy_is_not_padding`.
