# K35: a corrupt file counted if its quarantine failed

Found by an independent tester. `verify` found a rotten file in a read-only directory, and `ingest --wait saved` then succeeded
with one intact copy.

**Cause.** The index entry was removed only after the rename. The next share query compared size and modification time, and
claimed the file again. A file that could be `stat`ed and not opened had the same fault.

**Fix.** Any OSError of a look-up, read or quarantine sets the entry's modification time to -1 and commits. No claim includes such
an entry, and each look-up reads the file again. Removing the entry instead would let the bytes be adopted as another version of
the name. The file's own modification time is also raised by 2 s, which needs no space and no writable directory, so a restart
reads it again even if the catalog could not be written.

**Open.** A read-only file system can record nothing. A restarted relay then counts the file until its next read. The `read-only`
case of `test_corrupt_file_is_not_claimed_after_a_restart_without_a_catalog_commit` is an expected failure.

**Test.** `tests/storage/test_file_store_corruption.py`: `test_corrupt_file_is_not_claimed_while_its_quarantine_fails` and
`test_unreadable_file_is_not_claimed_until_a_read_succeeds`.

**Cost.** A transient error such as EMFILE costs one more read of the file.
