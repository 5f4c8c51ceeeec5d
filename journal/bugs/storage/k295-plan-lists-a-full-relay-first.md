# K295: the documented HTTP steps never finished while one summit relay was full

Found by an independent tester.

**Symptom.** An HTTP camera sent half of its files to a full relay in every attempt, although another relay had space.

**Cause.** A plan ordered the relays only by placement and liveness, and the manual did not say to try the next one after a 503.

**Fix.** A plan lists a relay after the other live ones if it has no space for a typical file, or for the largest that the image has. The manual says to try the next relay, which also covers a larger file.

**Failed attempts.** The size of a typical file alone did not suffice, because a declaration need not state its size. Nor did the relay's reserve, which
shrinks when another program fills the disk.

**Test.** `tests/simulation/test_sealing.py::test_plan_lists_a_full_relay_last`.

**Cost.** None.
