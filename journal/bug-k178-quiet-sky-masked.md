# K178: Quiet sky was masked as quantized padding

**Found by.** An independent tester.

**Symptom.** Beside a bright galaxy, after `fpack -t 100,100` or `-q 1`, 29 or 30 of 30 alerts vanished silently. No release had
this bug.

**Cause.** The fix of K95 gave a row the largest step of its tiles, and its sample of the noise excluded sky whose noise is below
the step.

**Fix.** A row's step is at most 1.5 times its tiles' median. A quantized region is masked only if it is solid, because the
outliers of real sky leave holes.

**Cost.** Each quantized region takes a copy of the image, and only the 16 with the longest runs are examined.

**Test.** `tests/pipeline/test_masks.py::test_quiet_sky_beside_a_noisy_galaxy_is_not_padding`.

**Open.** Sky whose noise is under about a fifth of the step has no holes, and is still masked. That took one amplifier with a thirtieth of the
other's noise at `-q 4` or coarser (`test_amplifier_whose_noise_is_far_below_the_quantization_step_is_not_padding`). With a fifth of the
noise, one of 16 settings masked 99 pixels, and strong vignetting masked none.
