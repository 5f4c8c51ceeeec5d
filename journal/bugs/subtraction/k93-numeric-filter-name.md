# K93: A filter whose name is a number was dropped

**Found by.** An independent tester.

**Symptom.** With `FILTER1='6563'` and `FILTER2='GG495'` the band was `GG495`, so the image was subtracted from the reference of
filter 5007.

**Cause.** Any number beside a name was taken for a wheel position, whichever wheel the name described.

**Fix.** A number is a position only if another card names that wheel's filter; or if it is below 100 and an unnumbered card
summarizes the wheels; or if it is at most 0.

**Cost.** A reference that was registered with the incomplete band must be registered again.

**Test.** `tests/client/test_keywords.py::test_filter_whose_name_is_a_number_is_part_of_the_band`.
