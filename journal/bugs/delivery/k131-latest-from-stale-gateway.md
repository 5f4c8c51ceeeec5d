# K131: `--start latest` replayed the batches of an outage

**Found by.** An independent tester.

**Symptom.** A subscriber that started at the cut-off gateway of `main` got every earlier batch of the outage from `base`.

**Cause.** It adopted the starting cursor of a gateway that was not current.

**Fix.** The client then takes the cursor from a current gateway. If it reaches none, it keeps the earlier cursor, because a
later one would skip batches that were published after its start.

**Test.** `tests/client/test_subscriber.py::test_latest_is_taken_from_a_current_gateway`.
