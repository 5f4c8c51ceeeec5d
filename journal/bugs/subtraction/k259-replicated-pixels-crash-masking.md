# K259: Masking failed on an image with replicated pixels

**Found by.** An independent tester.

**Symptom.** With a reference that was binned and replicated 2 by 2, and had padding or a saturated star, the detector failed with `IndexError`.

**Cause.** Since the fix of K238, such an image counted as noisy, although no pixel differs from both neighbors. The noise sample was empty.

**Fix.** A sample with too few pixels means that the noise is unknown, as before K238.

**Test.** `tests/pipeline/test_masks.py::test_padded_image_with_replicated_pixels_keeps_its_sky`.

**Cost.** None.
