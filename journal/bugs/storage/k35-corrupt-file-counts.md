# K35: a corrupt file counted if its quarantine failed

Found by an independent tester. `verify` found a rotten file in a read-only directory, and `ingest --wait saved` then succeeded
with one intact copy.

**Cause.** The index entry was removed only after the rename. The next share query compared size and modification time, and
claimed the file again. A file that could be `stat`ed and not opened had the same fault.

**Fix.** Any OSError of a look-up, read or quarantine sets the entry's modification time to -1 and commits. No claim includes such
an entry, and each look-up reads the file again. Removing the entry instead would let the bytes be adopted as another version of
the name. The file's own modification time is also raised by 2 s, which needs no space and no writable directory, so a restart
reads it again even if the catalog could not be written.

A read-only file system records none of that, so a restart claimed the file again. A relay that can neither commit a revocation nor
delete `catalog.current` now creates `credentials/membership/NAME.stale-catalog`, and deletes it after the next commit. If the marker exists at
start-up, the relay rebuilds its catalog, which reads every file before it is claimed.

**Failed attempt.** Distrusting the catalog at a start on a read-only file system passed the store's test, but a node cannot open `node.lock`
there. Every real restart is on a file system that is writable again.

If both directories are read-only, only the ledgers can remember. Each keeps the objects for which a relay's process has reported a fault. When
another process of that relay claims one, the claim counts only after a verification.

A site's only host can be read-only and reboot, so inventories carry those objects too (`ledger/failed_reads.py`). If a later ledger process omits one, every other site stops counting that receipt
and lists the object, and the site reads it again. The list travels in the inventory that would give the second receipt, so no "saved" lies in between. On a running cluster, with the relay's directories
immutable and its relay and ledger restarted, release 0.7.0 reported "saved" with one intact copy. Now the reply follows the repair.

**Open.** If no process of a ledger at any site has both learned of the fault and outlived the relay's, as when an isolated site's only host is read-only and reboots, every
disk equals that of a crash just before the read. No rule can tell the two apart, so the file counts until its next read, like any undetected bit rot.
Reading every file after each crash would close it, but would withdraw a relay's copies for days after a power cut. Reading only the files with two copies would do so for a whole outage's
images, exactly when they have no third. That case of
`test_corrupt_file_is_not_claimed_after_a_restart_that_makes_its_file_system_writable` is an expected failure.

**Test.** `tests/storage/test_file_store_corruption.py`: `test_corrupt_file_is_not_claimed_while_its_quarantine_fails` and
`test_unreadable_file_is_not_claimed_until_a_read_succeeds`, and the two `test_corrupt_file_is_not_claimed_after_a_restart_*`.
For the ledgers, `tests/simulation/test_failed_reads.py`.

**Cost.** A transient error such as EMFILE costs one more read of the file. After a failed read in a read-only period, a restarted relay reads all its files once.
