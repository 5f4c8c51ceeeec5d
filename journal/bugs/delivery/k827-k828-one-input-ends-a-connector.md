# K827, K828: One input ended a connector at every start

**Found by.** An independent tester.

**Symptom.** K827: the envelope of a mosaic with 3,024 extensions had 1.2 MB, and the Kafka export stopped at that batch in every run. K828: a sidecar named `versions` ended
`arrivals --fetch` at every start, once a rewritten file had created that directory. A briefly full disk ended it too.

**Cause.** The envelope was one message of unbounded size. The feed retried only the errors of remote nodes, and compared a directory like a file.

**Fix.** An envelope that exceeds the producer's limit is divided into numbered parts, each of them a valid envelope with a part of the two lists that grow. A directory at a file's path is a
conflict, so the file goes to the versions directory like any other. Every failure of a fetch is retried, and other images pass it. A client that follows a stream waits for space for
its cursor file and for `subscribe --output`, and one that does not exits with 75.

**Rejected.** Raising the producer's limit only moves the failure to the broker. Fragments of bytes would make each message invalid JSON for existing consumers.

**Examined.** `subscribe --exec` ends when its command fails, as documented, and file names in `--output` and `fetch --packets` are validated image IDs. A full disk behind a redirected
standard output still ends the command by name, with its cursor before that batch, because a partly written line cannot be repeated.

**Cost.** A consumer of `TOPIC.batches` can get several messages for an image, where the export used to stop.

**Tests.** `tests/client/test_connector_jams.py`.
