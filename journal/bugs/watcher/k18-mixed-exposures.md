# K18: A dropped detector was filled from the next exposure

Found by an independent tester. After one dropped file, every later image of the night had one detector of the following
exposure.

**Cause.** Neighbouring groups of files were merged whenever their detectors were distinct, however far apart their
times were.

**Fix.** Times are parsed, and groups merge only within half of the exposure's duration, the nearest first. That limit
alone would split a short exposure whose readout hosts have skewed clocks, so it is at least 5 s where the paths do not
suggest two exposures.

**Cost.** Detectors whose times differ by more than those limits become separate images.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_dropped_detector_is_not_taken_from_the_next_exposure`
