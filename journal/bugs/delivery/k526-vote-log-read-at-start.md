# K526: a summit ledger read its whole vote log before it started

That took 0.5 s for each million images, so a restart would have exceeded 5 s after a week at 22 images a second.

The old entries answer one question: whether an ID was in use before the restart. It matters only while the ledger is not synchronized with both partners, which normally lasts under a second.
An append needs only the header, because a CRC can be extended without the earlier bytes. If those are corrupt, the extended checksum is wrong too, and the next reader discards the log.

A thread now reads a log of over 512 KiB. Until it has finished, the log counts as incomplete, which is the state that was already safe for a new log.
With ten million IDs on a shared machine, opening took 10 ms, the first append 7 ms more, and the thread 3.2 s.

| Option | Verdict |
| --- | --- |
| Pages on the ledger's thread, in each tick | Slower than before in the one case that needs the entries |
| No index, and a scan of the file for each ID | 10 ms an image at 3.2 million |
| An index on disk | Rejected earlier: bit rot would be a false "not in use" |

**Still in proportion to the history:** if a processing site is absent at the restart, new images wait for the thread. The index takes 8 bytes an ID until the rebuild ends, and the rebuild visits 5,000 IDs a second.
Recording which decisions the log already covers would remove the last two. It was not built.
