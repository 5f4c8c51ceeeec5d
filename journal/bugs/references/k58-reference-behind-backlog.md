# K58: a fresh image's reference waited behind the backlog

Found by an independent tester. The first image of a new field was 100 s late after an outage.

**Cause.** A required reference had the urgency of late images, and older ones preceded it.

**Fix.** A reference that a fresh image waits for is requested as fresh.

**Test.** `tests/simulation/test_reference_urgency.py`.

**Cost.** None.
