# K970, K971, K972: a changed `--instrument` or `--program` disclosed private files

**Found by.** A review of K873's fix, and then tests, which all failed first.

**K970.** After a restart with a public `--instrument`, a moved, edited or compressed file of a private one was archived under a new, public ID. Its alerts were withheld, but not its bytes.
The same happened to logs, sidecars and unkeyed files, and to a file whose key and encoding changed after `--program`. A new private sidecar also joined the earlier instrument's image with its key.

**K971.** K873's fix gave a file the first program of its data digest. A dead detector has one digest in all exposures. If its file was declared first, the whole private image got the earlier, public program, or the reverse.
No release has this bug.

**Rule** (`client/watch/first_programs.py`). The journal records the effective program, including that of the instrument.

| Seen again | Result |
| --- | --- |
| The same pixels under the same image ID | The first program |
| Pixels of an image of another program, under another ID or instrument | A private image of its own, `unassigned`, because its header may be of the second program |
| Nearly constant pixels under another key | Its own exposure's program |
| A sidecar's bytes with the same key or modification time | It joins no image of another program |
| An attachment or an unkeyed file | The first program |

**A failure.** The first version missed a compressed file under `--image-id-pattern`, whose ID is equal for both instruments.

**Cost.** With programs, one more journal transaction in each scan that finds files, and one for its sidecars. A stale frame that repeats another program's exposure leaves its image partial.
A scan of 189 small files and 189 sidecars took 0.21 to 0.22 s of CPU time, and 0.20 s with release 0.7.0 (three alternating runs on a busy machine).

**On real processes.** A reader without programs downloaded all 7 moved files of a private instrument from release 0.7.0, and none after the fix.

**K972 (fixed for science files).** Without the journal, or with another one, the files were archived as the options state. The summit now makes a file `unassigned` if it repeats the
restricted pixels of another program's image (`restrict_repeated_files`). Those are terms of that file, so a stale frame leaves the other detectors of a public image public. If the image has no other FITS file,
its sidecars are `unassigned` too, and so is the whole ID. On a real cluster, a reader without programs got none of the moved science files after the journal was deleted.

**Still open.** The catalog indexes only the pixels of science images. Calibration frames, unkeyed files and attachments still need the journal, and those that 0.7.0 saved are not in it.
Indexing them needs a second table and a migration, because the present one decides which files are withheld. Equal bytes also prove little for a log or a sidecar, which may be constant.

**Tests.** `tests/watcher/test_changed_options.py`, `tests/programs/test_file_terms.py`, and the expected failures in `tests/watcher/test_open_identities.py`.
