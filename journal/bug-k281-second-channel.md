# K281: A watcher took another camera's simultaneous exposure for its own (partly open)

**Found by.** An independent tester.

**Symptom.** Two channels exposed one field at once, each with its own watcher. Four of ten exposures of the second were archived without alerts.

**Cause.** The lookup key that survives a tile compression (K26) has only the time, the name and the positions of a sample's extreme pixels, which one field repeats.

**Fix.** Such a key identifies an image only if that image predates the watcher's journal, as one of a lost journal must, and has no other band or field.

**Cost.** A watcher whose journal was restored from an older copy does not recognize the later images once they are tile-compressed.

**Open.** After the loss of a journal, a quantized file whose band or field was corrected looks like another channel's, and is published again
(`test_watcher_without_its_journal_recognizes_tiles_with_a_corrected_band`). A watcher with a new journal can still confuse its backlog with the images of a camera that has the same times, names, band and field. A mosaic's camera ID has no room for a signature of
the pixel values, and without this key every tile-compressed file would repeat its alerts after the loss of a journal.

**Test.** `tests/client/test_watch_delivery.py::test_simultaneous_exposure_of_another_watcher_is_not_taken_for_an_earlier_version`, with an expected failure.
