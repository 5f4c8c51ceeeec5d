# K124: a relay that could not write blocked the backlog (lead L6)

Found by a review. In the simulator, the files that placement gave to such a relay of `base` never reached `main`.

**Cause.** Requests named the first answering relay, whatever its errors.

**Fix.** After two requests without a file, two go to the relays without storage errors. If `base` has no such relay, `main` has
the files passed through its transit cache after five requests.

**Test.** `tests/simulation/test_small_disks.py::test_backlog_passes_a_base_relay_that_cannot_write`.

**Cost.** Through a `base` that can write nothing and is not full, each backlog image waits about 30 s.
