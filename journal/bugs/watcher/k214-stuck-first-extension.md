# K214: New mosaics got no alerts if their first extension repeated its pixels

**Found by.** An independent tester.

**Symptom.** Floating-point tiled mosaics under a reused path were archived as versions of the first, although each had a new
time.

**Cause.** The fix of K24 sampled only a file's first image.

**Fix.** The middle and the last image are sampled too, and any difference makes the file new. So does an added image. With
another time, the file is a version only if a sample of each of its images matches.

**Cost.** Two more samples in the journal, and another pass over a gzipped file. A quantized mosaic of over three images whose
time card was edited was then published again, which is K232.

**Test.** `tests/client/test_watch_encodings.py::test_mosaic_is_new_if_only_its_second_extension_has_new_pixels`.
