# K249: two summit ledgers granted the same space

Found by a review of a simulator sweep (system seed 5695 at 1eed537).

**Symptom.** With 16 MB free, two images of 10 MB each stored their first file. Neither could be completed or evicted, and ingest stopped.

**Cause.** A ledger that is not active returns a plan while there is spare space. The active ledger reserved nothing for that image, and granted the
same space 29 ms later.

**Fix.** The active ledger reserves the missing bytes of each image that was declared at a sibling and has made progress in the last 5 s.
Two declarations that arrived before the siblings' update could still both get a plan (K268).

**Other attempts.** Considered and not built: plans from only the active ledger, which would stop a camera that cannot reach it.

**Test.** `tests/simulation/test_contention.py::test_active_ledger_reserves_space_for_an_upload_that_a_sibling_has_planned`.

**Cost.** On a nearly full summit, an unused plan of a sibling delays other images by up to 5 s.
