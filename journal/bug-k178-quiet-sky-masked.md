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
