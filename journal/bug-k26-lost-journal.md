# K26: A watcher without its journal published changed files again

Found by a review of the manual. If all files of an exposure had been renamed or edited, it got a second batch under
another ID.

**Cause.** Only the journal knew the pixels of submitted files.

**Fix.** The watcher appends up to nine lookup keys to its camera ID: digests of all pixels with their times or paths,
of single dated files that are not constant, and of the extremes of a pixel sample. Ledgers index them. Before a new
image, the watcher looks its keys up, and restores the journal entries of a match. A digest for each file in the
manifest was rejected: an older ledger would drop that field, and ledgers compare provenances for equality. Downloading
the stored files would need read access for the camera's certificate.

Files without time cards that are tile-compressed after the loss are still not recognized. A key from the path and a
coarse pixel sample was rejected: under a reused path it would match other exposures of the field, and drop their alerts.

**Cost.** One request and nine catalog rows for each image. Images of release 0.5 have no keys, and a summit that is
emptied and cut off knows none.

**Tests.**

- `tests/client/test_watch_delivery.py::test_watcher_without_its_journal_does_not_process_changed_files_again`
- `tests/client/test_watch_delivery.py::test_watcher_without_its_journal_processes_new_pixels_beside_a_dead_detector`
- `tests/end_to_end/test_ingest_commands.py::test_watcher_without_its_journal_recognizes_renamed_and_edited_files`
