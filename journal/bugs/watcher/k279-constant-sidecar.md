# K279: A constant sidecar got its notice before its exposure arrived

**Found by.** An independent tester.

**Symptom.** A camera copied one file with `cp -p` into each exposure's directory, 48 s before the FITS files. The file was reported as saved and deleted, and with `--file-count` the image stayed partial.

**Cause.** Equal bytes and times counted as a move, which waited only 42 s for an exposure.

**Fix.** Such a sidecar waits for `seal_timeout_s`, like any other early one. One that moves with its FITS files is reported at once (K274).

**Open.** A reused directory (K343).

**Cost.** A saved sidecar that moves alone to a new top-level name gets its next notice after `seal_timeout_s`.

**Test.** `tests/client/test_watch_camera_habits.py::test_constant_sidecar_with_a_preserved_time_waits_for_a_long_exposure`.
