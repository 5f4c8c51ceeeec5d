# K77: Corruption of an open watch list went undetected

**Found by.** A review.

**Symptom.** After a change of the mapped file, an open stream silently matched other alerts.

**Cause.** The checksum was verified only when the file was mapped, and the kernel may read its pages again at any time.

**Fix.** Each segment is verified before each batch and search. After a mismatch the stream ends with status 503, the next
request deletes the file, and the client uploads it again.

**Test.** `tests/gateway/test_failures.py::test_watchlist_that_is_corrupted_under_an_open_stream_is_uploaded_again`.

**Cost.** One BLAKE3 pass over a list for each batch, which is about 60 MB for a million positions. A change during the
encoding of one batch is found only at the next.

**Other attempts.** Considered and not built: a private copy in each worker, whose memory no quota bounds.
