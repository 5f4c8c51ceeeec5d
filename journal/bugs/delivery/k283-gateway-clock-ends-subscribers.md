# K283: A clock step at one gateway ended its subscribers

**Found by.** An independent tester.

**Symptom.** A gateway's clock stepped past the expiry of a valid token. `polaris subscribe` exited with status 1, although the other gateway accepted the token.

**Cause.** The client took one gateway's refusal as final.

**Fix.** An expiry is final only if the subscriber's own clock agrees. Otherwise that gateway counts as failed, and the client tries the others.

**Rejected.** Judging expiries by the camera's clock. One step of that clock would then extend or end every token at every gateway.

**Test.** `tests/client/test_subscriber.py::test_expiry_is_final_only_if_the_subscribers_clock_agrees`.

**Cost.** A subscriber whose clock is behind retries with an expired token for that long, and logs the refusal.
