# K281: A watcher took another camera's simultaneous exposure for its own (partly open)

**Found by.** An independent tester.

**Symptom.** Two channels exposed one field at once, each with its own watcher. Four of ten exposures of the second were archived without alerts.

**Cause.** The lookup key that survives a tile compression (K26) has only the time, the name and the positions of a sample's extreme pixels, which one field repeats.

**Fix.** Such a key identifies an image only if that image predates the watcher's journal, as one of a lost journal must, and has no other band or field.

That rule made a journal that was restored from an older copy repeat the alerts of later, tile-compressed images. A submission ID therefore starts with a digest of the journal's
start time, the host name and the directory, and an image with the watcher's own prefix counts too. The ID keeps its length and has 96 random bits.

**Rejected.** Comparing with the start of the process instead would let every restart take another camera's images for the watcher's own, and drop alerts.

**Open.** After the loss of a journal, a quantized file whose band or field was corrected looks like another channel's, and is published again
(`test_watcher_without_its_journal_recognizes_tiles_with_a_corrected_band`). A watcher with a new journal can still confuse its backlog with the images of a camera that has the same times, names, band and field. A mosaic's camera ID has no room for a signature of
the pixel values, and without this key every tile-compressed file would repeat its alerts after the loss of a journal.

A restored journal still repeats the alerts of later, tile-compressed images if they are undated, or if the host name or directory has changed. Undated files are looked up by path only if they predate
the journal. Doing so after every restart would expose each backlog to a false match of signatures (K280).

**Tests.** In `tests/client/test_watch_delivery.py`, `test_simultaneous_exposure_of_another_watcher_is_not_taken_for_an_earlier_version` and
`test_watcher_with_an_older_copy_of_its_journal_recognizes_later_tiles`, each with an expected failure, and `test_simultaneous_exposure_of_a_watcher_with_a_cloned_journal_is_processed`.
