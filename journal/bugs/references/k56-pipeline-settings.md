# K56: Wrong pipeline settings passed every check

**Found by.** An independent tester.

**Symptom.** A misspelled table was ignored. A misspelled parameter left the cluster healthy, and then stopped every batch.

**Cause.** Parameters were validated only in a job, and nothing compared the tables with the installed pipelines.

**Fix.** The import that relays and `doctor` already run also validates the parameters of `builtin-1`. A table without a pipeline
is an error of that ID, so it is `pipeline_broken` too.

**Cost.** A pipeline's table must be removed when it is uninstalled.

**Test.** `tests/pipeline/test_pool.py::test_wrong_parameter_and_table_are_named_before_any_job`.
