# K50: A plug-in whose import crashed at one site emptied every batch

**Found by.** An independent tester.

**Symptom.** `main` committed batches with every detector `failed`, although `base` had results.

**Cause.** A worker imported the pipeline inside its first job, so a crash of the import counted as an attempt on the file. So did
a slow import (lead L8), and an `ImportError` inside the function.

**Fix.** A worker imports a pipeline in a request of its own, before its first job and with its own timeout. Each failure of that
request, and any `ImportError`, is a fault of the relay and gives no result.

**Cost.** One more round trip for each new worker.

**Test.** `tests/pipeline/test_pool.py`: `test_import_that_fails_in_any_way_fails_no_detector`,
`test_import_does_not_count_toward_the_timeout_of_a_run`.
