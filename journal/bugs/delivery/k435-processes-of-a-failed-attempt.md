# K435: Processes of an attempt that raised an exception survived

**Found by.** An independent tester.

**Symptom.** A plug-in whose external tool hung raised `TimeoutExpired`, and each attempt left the tool running for the relay's lifetime.

**Cause.** Only the replacement of a worker kills its descendants, and a worker that reported an exception was kept.

**Fix.** A worker that has children after an exception is replaced. Replacing it after every exception was rejected without a measurement: each
replacement repeats the plug-in's import, which delays the batch.

**Limits.** Processes still survive an attempt that succeeds, raises `InvalidInputError`, or fails in one extension of a mosaic, and on a kernel
without `/proc/PID/task/TID/children`.

**Test.** `tests/pipeline/test_pool.py::test_timeout_or_crash_leaves_no_descendant_and_no_private_copy[raise]` failed first.
