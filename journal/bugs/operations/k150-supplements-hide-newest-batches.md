# K150: After two supplements, a new batch was fetched as backlog

**Found by.** An independent tester, by reading the code. A test of the replicator reproduced it.

**Symptom.** A batch that was not pushed waited behind the whole backlog, and a node with a full disk did not request it.

**Cause.** "Newest" meant the highest sequence numbers. A processing site draws a higher epoch for its supplementary images
than the running summit has.

**Fix.** The two newest batches of the epoch that grew last at the peer are requested at once too.

**Test.**
`tests/publication/test_replication.py::test_new_batch_overtakes_the_backlog_although_supplements_have_a_later_epoch`.

**Cost.** If both epochs grow within one advertisement, the next image decides.
