# K70: `export kafka --start TIME` committed an empty cursor

**Found by.** An independent tester.

**Symptom.** If the first run exported nothing, the second run used its own `--start`. It skipped a batch for good, or
exported all history.

**Cause.** Only `latest` was resolved to a cursor before the first transaction.

**Fix.** Every start is resolved to a cursor.

**Test.**
`tests/end_to_end/test_subscribe_commands.py::test_kafka_export_keeps_the_start_time_of_a_run_that_exported_nothing`.

**Cost.** The exporter reaches a gateway before it contacts Kafka.
