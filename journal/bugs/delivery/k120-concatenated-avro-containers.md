# K120: `fetch --batch --format avro` wrote invalid Avro for several images

**Found by.** An independent tester.

**Symptom.** The output was one container after another, and the exit status was 0.

**Cause.** Each batch got its own writer.

**Fix.** One writer takes all batches.

**Test.** `tests/end_to_end/test_subscribe_commands.py::test_fetch_writes_one_avro_container_for_all_batches`.
