# K96: Non-square pixels gave wrong magnitudes

**Found by.** An independent tester.

**Symptom.** A frame that was binned 2 x 1 had magnitudes 0.75 too bright.

**Cause.** The area of a pixel was the square of its length along x.

**Fix.** `measure_pixel_size` returns both lengths and the area, from the transform's Jacobian. The other users of the one length
had the same mistake: the default flux scale, the bound on the resampling error, and the number of samples along y.

**Test.** `tests/pipeline/test_magnitudes.py::test_magnitude_of_a_frame_that_is_binned_along_one_axis`.
