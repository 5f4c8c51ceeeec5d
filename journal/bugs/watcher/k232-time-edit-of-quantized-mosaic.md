# K232: A time edit of a quantized mosaic published it again

**Found by.** A review.

**Symptom.** A program corrected the time card of a tiled floating-point mosaic, and quantized its pixels again. With over three
images, or with a constant weight map, the alerts came twice.

**Cause.** The fix of K214 required a decisive match of every image, but sampled at most three. A constant image never gives one.

**Fix.** Every image is sampled. With another time, the file is a version if its first image matches and no other differs.
This also separates undated mosaics whose only new pixels are in an extension that had no sample.

**Cost.** About 300 bytes of journal for each extension. Ignoring the undecided images caused K272.

**Test.** `tests/client/test_watch_encodings.py::test_quantized_mosaic_with_an_edited_time_is_only_archived`.
