"""The promise audit: real processes under random, overlapping faults. See docs/guarantees.md."""
