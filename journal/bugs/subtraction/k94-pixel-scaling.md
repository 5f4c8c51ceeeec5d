# K94: Unsigned 64-bit pixels were rounded, and a real-valued `BLANK` was ignored

**Found by.** An independent tester.

**Symptom.** Pixels became multiples of 1,024, and undefined pixels gave alerts. `BLANK='NaN'` failed a floating-point image.

**Cause.** astropy converts to float64 before it adds `BZERO`, and ignores a `BLANK` that is not spelled as an integer, which the
reader's own check accepted.

**Fix.** astropy supplies the stored values, and the reader applies the three cards that it has parsed and checked itself. `BLANK`
applies only to integer pixels.

**Test.** `tests/pipeline/test_pixel_cards.py`: `test_unsigned_64_bit_pixels_are_exact`,
`test_blank_in_any_spelling_marks_undefined_pixels`, `test_blank_does_not_apply_to_floating_point_pixels`.
