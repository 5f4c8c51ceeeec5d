# K281: A watcher took another camera's simultaneous exposure for its own (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** Two channels exposed one field at once, each with its own watcher. Four of ten exposures of the second were archived without alerts.

**Cause.** The lookup key that survives a tile compression (K26) has only the time, the name and the positions of a sample's extreme pixels, which one field repeats.

**Fix.** Such a key identifies an image only if that image predates the watcher's journal, as one of a lost journal must, and has no other band or field.

That rule made a journal that was restored from an older copy repeat the alerts of later, tile-compressed images. A submission ID therefore starts with a digest of the journal's
start time, the host name and the directory, and an image with the watcher's own prefix counts too. The ID keeps its length and has 96 random bits.

A watcher with a new journal could still take the other camera's image for its own. The last eight characters of the camera ID now hold a sign mask, which says for 28 sampled pixels
whether each is above their median. The half that is farthest from the median must agree. Of 300 exposures with equal extremes and independent noise, none match at `-q 4` and 4 at `-q 2`, where
300 and 281 did. Of 9,000 true versions, the same number match as before.

Undated files that predate the watcher's start are also looked up by path, so a restored journal recognizes them. That became safe with K327.

**Open.**

- A watcher with a new journal can confuse its backlog with the images of a camera that has the same times, names, band and field, if both show the same structure above
  the noise in the sampled pixels. A mosaic's camera ID has no room for the pixel values.
- After the loss of a journal, a quantized file whose band or field was corrected looks like another channel's, and is published again.
- So is a later, quantized image if a restored journal is used with another host name or directory. That is what a second camera with a cloned journal has.

**Failed attempts.** Accepting only images with the watcher's own prefix passes the first open test, and repeats the alerts of every tile-compressed file after the loss of a journal.
Relying on the sign mask alone passes the others, and drops the alerts of a second channel on a structured field. Comparing with the start of the process was rejected,
because every restart could then take another camera's images for the watcher's own.

**Cost.** The open triggers that repeat alerts. One more catalog row for each dated image, and up to 64 status requests for an undated exposure that a starting watcher finds under a reused path.

**Tests.** In `tests/client/test_watch_delivery.py`:

- `test_simultaneous_exposure_of_another_watcher_is_not_taken_for_an_earlier_version`, with an expected failure
- `test_watcher_with_an_older_copy_of_its_journal_recognizes_later_tiles`
- `test_simultaneous_exposure_of_a_watcher_with_a_cloned_journal_is_processed`
- `test_watcher_without_its_journal_recognizes_tiles_with_a_corrected_band` and `test_moved_watcher_with_an_older_copy_of_its_journal_recognizes_later_tiles`, which are expected to fail
