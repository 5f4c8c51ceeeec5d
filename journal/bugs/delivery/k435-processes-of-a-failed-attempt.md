# K435: Processes of an attempt that raised an exception survived

**Found by.** An independent tester.

**Symptom.** A plug-in whose external tool hung raised `TimeoutExpired`, and each attempt left the tool running for the relay's lifetime.

**Cause.** Only the replacement of a worker kills its descendants, and a worker that reported an exception was kept.

**Fix.** A worker that has children after an exception is replaced. Replacing it after every exception was rejected without a measurement: each
replacement repeats the plug-in's import, which delays the batch.

**Second fix.** Processes still survived an attempt that succeeded, raised `InvalidInputError` or failed in one extension of a mosaic, and any attempt on a
kernel without `/proc/PID/task/TID/children`. Now the worker reports after every job whether it has a child that the import did not start, and is then
replaced. Without children that costs the one `waitpid` that it made before. Killing only the children was rejected: a plug-in that keeps a handle on a
lazily started process would fail its next job, whereas a new worker starts it again.

**Cost.** Such a plug-in repeats its import for each file, with a warning in the log, until it starts the process during the import.

**Limit.** What a process of the import starts in turn ends only with the worker, unless it is orphaned.

**Test.** `tests/pipeline/test_pool.py::test_job_leaves_no_descendant_and_no_private_copy` failed first for `raise`, and later for `refuse` and `none`.
