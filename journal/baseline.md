# Baseline

The tag `baseline` is commit 1660c293469320941f96eaa959598dded3d5e61f: the first with the whole main job, its README, and the
four acceptance scenarios seen passing (journal/scenarios.md). Its benchmark is `python benchmarks/headline.py`, whose
last lines are alert latency under link faults and goodput.

The parts were built and tuned side by side, so the baseline already contains most of the transport, pipeline and
fan-out tuning. Ratios against it are therefore small. The gain of each earlier change is in that part's journal entry.
