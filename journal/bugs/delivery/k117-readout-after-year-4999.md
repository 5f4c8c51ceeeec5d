# K117: A readout time after the year 4999 stopped `subscribe`

**Found by.** An independent tester.

**Symptom.** Every run exited with status 1 at that batch.

**Cause.** The summit accepts times until the year 5138, and the client read the envelope with the parser for typed times.

**Fix.** Times that the system has formatted are read by `decode_time`, also in listings.

**Test.** `tests/client/test_subscriber.py::test_batch_with_the_latest_valid_readout_time_has_a_lag`.
