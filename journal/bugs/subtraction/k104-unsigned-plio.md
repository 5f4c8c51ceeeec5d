# K104: Unsigned PLIO images decoded 32,768 too high

**Found by.** A review, as lead L12.

**Symptom.** A file from `fpack -p` with the pixel 1,000 decoded as 33,768, and 60,000 as 27,232.

**Cause.** PLIO has no negative numbers, so CFITSIO stores the unsigned values themselves and keeps `BZERO`. astropy adds it
anyway.

**Fix.** The reader treats that combination as CFITSIO writes it.

**Test.** `tests/pipeline/test_pixel_cards.py::test_unsigned_plio_tiles_hold_the_pixel_values_themselves`.
