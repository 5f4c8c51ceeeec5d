# K217: Undated exposures took a dropped detector from the next one (partly open)

**Found by.** An independent tester.

**Symptom.** With `night/E1/D000.fits` and no time of day, one dropped file shifted that detector for the rest of the night. Each
mixed image was saved.

**Cause.** Undated files were divided only where a name or a detector repeated.

**Fix.** They are also grouped by the part of their path that neither a detector card nor the reference explains. Groups that
appear over 10 s apart are different exposures. Nearer ones wait 10 s, so that a repeated detector can divide them. Always
dividing was rejected, because the directories may be those of readout hosts.

**Open.** Undated files in one directory whose names do not contain a detector card's text, such as `0_1.fits` and `1_0.fits`. A
late file of a raft and a sensor looks the same, and must join. `--image-id-pattern` separates them.

**Cost.** An undated image from several such directories waits 10 s. If one is over 10 s late, its files become a partial image of
their own.

**Test.** `tests/client/test_watch_layouts.py::test_undated_exposure_does_not_take_its_dropped_detector_from_the_next`, with an
expected failure for each open trigger.
