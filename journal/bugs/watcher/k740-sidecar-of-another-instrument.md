# K740: A private instrument's sidecar joined another instrument's public image (fixed, except before a second instrument's first file)

**Found by.** An independent tester. Two instruments numbered their exposures, and `south/south_101.json` preceded its FITS file. It joined the public `north-101`, and a reader without programs fetched it, in 3 of 3 runs.

**Cause.** A key identifies an image only together with an instrument. A JSON file names none, and the only image with that key so far was taken as its own.

**Rule.** If the configuration has several instruments or one with a program, and the watcher has no `--instrument`, such a sidecar joins only an image that has a file with its path, apart from the suffix.
The journal records that file's exposure, so the sidecar also follows it to another ID after a conflict. Any other sidecar is an attachment, which is private if an instrument has a program.

**Rejected.** The directory of an image's file is no evidence if two cameras share it. A longer wait fails when the FITS file never comes. Making every such sidecar an attachment would take them from external pipelines.

**Cost.** With such a configuration, `E11/meta.json` joins `E11/ccd1.fits` only with `--instrument`. The watcher makes one more journal transaction for each scan that finds science files.

**Without tables.** The rule also applies once the journal has images of two named instruments. `test_sidecar_needs_the_stem_once_the_journal_has_two_instruments` failed first. The watcher reads each image's row at its start for that.

**Open.** Before then, a sidecar can still join another instrument's image. Both then have the watcher's program, so nothing leaks.
Requiring the path always would break the layouts of single cameras, and the watcher cannot know of a second instrument before its first file.

**Tests.** `test_sidecar_joins_the_instrument_of_its_stem` and `test_sidecar_of_an_unknown_instrument_is_an_attachment` in `tests/watcher/test_watcher.py`.
