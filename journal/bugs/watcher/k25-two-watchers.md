# K25: Two watchers with one journal published twice

Found by an independent tester. A third of the exposures appeared as both `ID` and `ID+2`.

**Cause.** Each process kept its own list of pending files.

**Fix.** A watcher holds an exclusive `flock` beside its journal, and a second one exits with status 1. The holder also
finishes the unsaved images of directories that the journal was used for earlier.

**Cost.** Watchers of different directories can no longer share a journal.

**Tests.**

- `tests/client/test_watch_delivery.py::test_second_watcher_of_a_journal_refuses_to_start`
