# K162: An image stayed partial after its late file had arrived

Found by an independent tester. That happened if the file was compressed, was a sidecar, or lay in a renamed directory.

**Cause.** The compressed file had another name than the declared one, sidecars never joined, and only the file's own
source was searched for its image.

**Fix.** The file takes the declared name. A sidecar joins an image that has every detector and still lacks counted
files. The source from which neighbouring files have moved is searched too.

**Cost.** A late `D5.fits.gz` is fetched as `D5.fits`, with its compressed bytes.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_late_file_completes_its_image_if_it_is_compressed_moved_or_a_sidecar`
- `tests/client/test_watch_camera_habits.py::test_late_sidecar_does_not_stand_for_an_absent_detector`
