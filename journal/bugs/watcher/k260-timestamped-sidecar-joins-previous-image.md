# K260: The next exposure's timestamped sidecar replaced a dropped detector

**Found by.** An independent tester.

**Symptom.** An exposure lacked a detector, and `20260301_030035.json` of the next one completed its `--file-count`. The image was
reported as saved. Names such as `20260301T030035.json` and `meta_0002.json` had the same effect.

**Cause.** The fix of K242 exempts names with a timestamp from the rule of K213, because one exposure's files can have different timestamps.
Every sidecar that joined an exposure then counted as one of its files.

**Fix.** Sidecars whose names differ only in numbers form a series, and a series stands for one file.

- If they are timestamped like the FITS files, the exposure takes the last one that is not later than those, or else the first. A submitted image
  that has a sidecar takes no late one with another timestamp.
- Any other series joins as before, but counts once while a detector of the reference is absent. A sidecar with the numbers of a FITS file is that file's own, and always counts.

Undoing K242 was rejected. It would leave every image of such a camera partial, and the names with a `T` had this bug before.

**Cost.** Of two sidecars of one exposure that differ only in their timestamps, and are named like its FITS files, one is archived separately (see K306).
With a lower `--file-count` for a dead detector, a series such as `amp1.log` and `amp2.log` must be counted as one file. Without a reference, only
the first rule applies.

**Tests.** In `tests/client/test_watch_layouts.py`, `test_next_timestamped_sidecar_*`, `test_each_exposure_of_a_night_gets_one_timestamped_sidecar` and
`test_second_sidecar_of_a_series_counts_only_if_no_detector_is_absent`.
