# K105: Half of an image was silently not searched

**Found by.** A review, as lead L12.

**Symptom.** A file with one image, whose reference has an extension for each half, was searched in one half and reported no
problem.

**Cause.** One image pairs with one extension. The others are normally other CCDs, so they were not named.

**Fix.** If the center of an unpaired extension lies in the image, the batch reports the lack of sensitivity there, as it does for
other parts without a reference.

**Cost.** That part is still not searched until the reference's extensions are merged.

**Test.** `tests/pipeline/test_extensions.py::test_part_of_an_image_that_another_reference_extension_covers_is_named`.
