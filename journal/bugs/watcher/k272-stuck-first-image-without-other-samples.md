# K272: A mosaic with a stuck first image got no alerts

**Found by.** A review of K232.

**Symptom.** Under a reused path, the first image repeated a frame, and the second was coarsely quantized or masked in its sampled row. The
new exposure was archived as a later version.

**Cause.** The fix of K232 ignored every image whose sample decides nothing, to allow for constant weight maps.

**Fix.** With another time, one matching image suffices only if the samples of the others are constant and, unless the file has just been
compressed, their stored sizes are unchanged. New noise changes the size of compressed tiles.

**Cost.** Alerts are repeated after a time edit that also quantizes a mosaic again, if only its first image has a usable sample and another is not constant.
Dropped alerts are worse.

**Test.** `tests/client/test_watch_encodings.py::test_mosaic_is_new_if_its_first_image_is_stuck_and_its_second_has_no_usable_sample`.
