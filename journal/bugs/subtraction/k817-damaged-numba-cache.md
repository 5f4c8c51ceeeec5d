# K817: One damaged file of numba's cache stopped a node at every start

**Found by.** An independent tester.

**Symptom.** With an empty cache file, as after a power loss, gateways did not start and relays processed nothing.

**Cause.** numba renames its files without a sync, and lets the error of reading one escape. It has no checksum either, so it would run damaged machine code.

**Fix.** `compile_loop` stores a digest with each entry. An entry that cannot be loaded empties the function's index and is compiled again, and a failed write is ignored.

**Cost.** It subclasses two of numba's internal classes. The supported versions are bounded, and CI runs the lowest.

**Test.** `tests/pipeline/test_compiled_cache.py`, whose three cases failed first.
