# K285: The readout time of a slowly written file was its last write

**Found by.** An independent tester.

**Symptom.** An exposure's files grew for 70 s. Its batch arrived 75 s after they appeared, and was not flagged late.

**Cause.** The scanner took each change for a new file, with a new readout time.

**Fix.** A FITS file that continues an incomplete one within 10 s declares the time of that one. Its wait for other detectors counts from then too (K342).

**Cost.** K342. After a longer pause the time restarts, because a camera may create its files when the shutter opens, and every long exposure would then be late.

**Test.** `tests/client/test_watch_layouts.py::test_readout_time_is_the_start_of_a_continuous_write`.
