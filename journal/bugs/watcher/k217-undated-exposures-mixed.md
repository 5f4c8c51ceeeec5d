# K217: Undated exposures took a dropped detector from the next one (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** With `night/E1/D000.fits` and no time of day, one dropped file shifted that detector for the rest of the night. Each
mixed image was saved.

**Cause.** Undated files were divided only where a name or a detector repeated.

**Fix.** They are also grouped by the part of their path that neither a detector card nor the reference explains. Groups that
appear over 10 s apart are different exposures. Nearer ones wait 10 s, so that a repeated detector can divide them. Always
dividing was rejected, because the directories may be those of readout hosts.

Files in one directory whose names lack a detector card's text, such as `0_1.fits` and `1_0.fits`, also wait 10 s if two words of their paths vary.
So does a late one before it joins its image.

**Open.** Such a file that precedes the other files of its exposure by over 10 s, or whose header names no detector. A
late file of a raft and a sensor looks the same, and must join. `--image-id-pattern` separates them.

**Failed attempt.** Dividing such files by the first word of their names passes the open test. It fails `test_undated_files_that_are_named_by_raft_and_sensor_are_one_image`,
because a raft that is 45 s late then becomes another image.

**Cost.** An undated image from several such directories, or with such names, waits 10 s. If one is over 10 s late, its files become a partial image of
their own.

**Tests.** In `tests/client/test_watch_layouts.py`, `test_undated_exposure_does_not_take_its_dropped_detector_from_the_next`, and
`test_undated_file_that_precedes_its_exposure_by_over_ten_seconds_waits_for_it`, which is expected to fail.
