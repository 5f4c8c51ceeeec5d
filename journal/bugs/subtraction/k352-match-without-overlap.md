# K352: `builtin-1` raised IndexError for a match without overlap

**Found by.** An independent tester, at e4ab00d, beside K351.

**Symptom.** With the reference of the adjacent detector, three attempts ended in `IndexError: cannot do a non-empty take from an empty axes`.

**Cause.** Registration returned an offset that left no common pixel, and the background was measured on an empty difference.

**Fix.** `subtract_images` fails the detector with "it does not overlap the science image" and the offset.

**Test.** `tests/pipeline/test_disjoint_frames.py`.

**Cost.** None.
