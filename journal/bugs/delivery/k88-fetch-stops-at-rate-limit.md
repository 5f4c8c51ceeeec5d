# K88: `fetch --batch` stopped at its token's rate limit

**Found by.** An independent tester.

**Symptom.** A night's batches exhausted a default token's burst, the command exited with status 75, and a repetition failed
at the same image.

**Cause.** The client reported status 429 as an unavailable gateway, and the command did not wait.

**Fix.** The client raises `LimitExceededError`, and `fetch` repeats the request every second, for up to a minute.

**Test.** `tests/end_to_end/test_subscribe_commands.py::test_fetch_waits_for_the_rate_limit_of_its_token`.
