# K220: A late detector did not join an image whose files shared its base name

**Found by.** An independent tester.

**Symptom.** A late `E/D002/image.fits` became a second partial image. Neither was saved.

**Cause.** Any repeated base name was taken for the next exposure.

**Fix.** A file with another path and other detector cards joins. It gets the name that its image lacks, or else its encoded
relative path.

**Cost.** None.

**Test.** `tests/client/test_watch_layouts.py::test_late_detector_joins_an_image_whose_files_share_its_base_name`.
