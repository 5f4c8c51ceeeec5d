# K24: A header edit of floating-point tiles published twice

Found by an independent tester. `fits.setval` on a `.fz` file gave a second batch with the same sources.

**Cause.** Astropy quantizes the tiles again, and the watcher compared the compressed bytes.

**Fix.** The journal has 32 pixels of each file, which are compared within the quantization steps. Comparing only the
path and the time was rejected, because it would drop new exposures with equal or absent time cards. It remains the
fallback for tiles that are not Rice-coded rows. The client has no numba, so a short decoder reads the start of one
tile.

**Cost.** About 300 bytes of journal for each file. Two simulated floating-point `.fz` frames with one path and the same
noise count as one exposure.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_header_edit_of_quantized_tiles_is_archived_and_new_pixels_are_processed`
- `tests/client/test_pixel_samples.py`
