# K876: another watcher of the host ended a dead watcher's alarm

**Found by.** An independent tester. `watcher_down` ended when a second watcher was restarted on a new directory.

**Cause.** A new name superseded every record of its host.

**Fix.** A heartbeat has a digest of the journal's path, and supersedes only records with that digest. The journal's lock proves that the earlier watcher has stopped and that this one continues it.

**Cost.** A new directory together with a new journal needs `--forget-watcher`. So does a new directory at the upgrade. Watchers of 0.7.0 state no journal, and still supersede each other.

**Test.** `tests/watcher/test_heartbeats.py`. It needs the new field, so the tester's script is the evidence of the failure.

## K973 (open): the 4,097th watcher

A ledger refuses its heartbeats, so its failure raises no problem. The limit bounds what one camera certificate can make a ledger store. The expected failure is in the same file.
