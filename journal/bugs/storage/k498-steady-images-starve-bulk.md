# K498: A steady stream of images paused bulk for good

**Found by.** Reading `BulkPolicy`, after the files of a 10 s outage had needed up to 85 s to reach `main` under the target's load. That run was not traced, so it may have other causes too.

**Cause.** The pauses were designed for one image every 35 s. Each fresh chunk paused a relay's bulk for 0.25 s, and a link's for 0.15 s. At four and seven images a second
they never ended, so neither a backlog nor a second copy could move.

**Fix.** A relay's pauses draw on a budget of 3 s, which refills at a third of the time. A link that is not slow stops pausing after 10 s without a gap. Class order still applies.

**Rejected.** Pausing a link only while fresh chunks are unwritten. That state changes with every chunk, and each change costs a message to every sibling.

**Test.** The two `test_steady_stream_*` tests of `tests/transport/test_bulk_policy.py`. The effect on a catch-up under the target's load is not measured.

The limit on a link's pause did not hold with several relays. [K560](k560-backlog-under-a-steady-stream.md) replaced both limits.
