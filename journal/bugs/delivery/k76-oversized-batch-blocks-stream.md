# K76: A batch of over 512 MiB blocked its subscriber

**Found by.** An independent tester.

**Symptom.** With `--extras '*'`, the client refused a valid batch and reconnected without end.

**Cause.** Avro repeats the names of the extra fields in each alert, so a stored byte can become 43. The client's limit for a
block was below what can be committed.

**Fix.** The client's limit is 8 GiB. The gateway builds and compresses the record in chunks. The 48 MB of a batch expand to
at most 2 GiB of extra fields, which are all delivered. Only the nulls of detectors that lack a field can exceed that, by up
to five times. The last fields are then omitted with a warning, and a request can name them.

The chunks also fix a part of L10: a batch of a million alerts was encoded in single steps that outlasted the client's
timeout of 2 s. In one run of each version on a loaded machine, the longest step fell from 2.3 to 0.2 s of CPU time for Avro,
and from 4.1 to 1.1 s for JSON.

**Test.** `tests/gateway/test_large_batches.py`.

**Cost.** The client holds the whole batch in memory. A client of release 0.5.0 keeps its limit, and must be upgraded or ask
for fewer fields.

**Other attempts.** Considered and not built: omitting fields above 512 MiB. Old clients would continue, but stored values
would not be delivered.

With the higher limit alone, `subscribe --format avro` needed about 50 s of CPU time to decode 60,000 such alerts and encode
them again. Without a watch list, it now copies the verified records.
