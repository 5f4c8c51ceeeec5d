# K235: A large, coarsely quantized frame timed out

**Found by.** An independent tester.

**Symptom.** A pair of 9216 x 9216 pixels at `fpack -q 1` failed with `no result within timeout_s=18`. No release had this bug.

**Cause.** Coarse sky has runs by chance, and since the fix of K178 each of up to 16 values took several passes over the whole image.

**Fix.** An image of over 2 megapixels is searched for a value only if a core lies near one of the value's 32 longest runs.

**Cost.** Padding whose runs are all shorter than 32 chance runs of the same value stays unmasked. To read and mask such a pair takes 8 s of
CPU on a busy machine, or 13 s with padding, so a slower host can still need a higher `timeout_s`.

**Test.** `tests/pipeline/test_quantized_padding.py::test_chance_runs_of_coarse_sky_cause_no_search_of_the_whole_image`.
