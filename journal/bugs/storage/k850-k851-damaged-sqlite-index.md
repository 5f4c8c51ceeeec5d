# K850, K851: One flipped bit in an index of SQLite gave wrong answers for good (partly open)

**Found by.** An independent tester.

**Symptom.** With one bit flipped in a ledger's index of references, every later image of the field was subtracted from the replaced reference (K850). With one in a gateway's index of
readout times, a stream from a time skipped a batch (K851). `verify` passed.

**Cause.** Only the stored records have checksums. SQLite reports no error for an index entry that is out of place, and nothing compared the indexes with the rows.

**Fix.** Every database runs `PRAGMA integrity_check` when it opens, and on a thread while it is in use. Damage takes the existing path of a corrupt catalog, which is rebuilt.

| Option | Outcome |
| --- | --- |
| A checksum for each page | SQLite's `cksumvfs` is an extension that Python's module lacks. |
| Check every query against the checksummed sets | A query by label or time cannot be checked without reading every record. |
| Always check before the start | It reads every row and index entry, which for a ten-year catalog would delay each restart. |
| Check small files before the start, and all files in the background | Chosen. |

**Open.** Damage that arises while the node runs, or in a file of over 32 MiB, can affect answers until the next check ends.

**Tests.** `tests/storage/test_database_integrity.py`. Two failed first, and the last is the expected failure.
