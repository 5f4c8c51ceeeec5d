# K170: `subscribe --timeout` did not expire during a replay

**Found by.** An independent tester.

**Symptom.** With a slow reader, the command ran until the replay ended. With a stalled reader, it never exited.

**Cause.** A regression of K130 and K118. The timeout could cancel only the wait for a batch, which does not suspend while
batches are buffered. The wait for an empty pipe had no deadline.

**Fix.** The deadline is checked after each saved cursor. The wait for the pipe ends 5 s after the deadline, with status 75
and without saving the cursor.

**Test.** `tests/client/test_subscribe_timeout.py`.

**Cost.** The exit can be 5 s late. As in release 0.5.0, the timeout does not interrupt a write that blocks on a full pipe.
