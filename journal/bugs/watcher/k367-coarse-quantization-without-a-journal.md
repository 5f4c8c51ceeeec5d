# K367: A watcher without its journal publishes dated files again after a coarse quantization (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. It is a further trigger of K26.

**Symptom.** Dated floating-point files are saved, the journal is lost, and `fpack` compresses them in place. `ID+2` repeated the alerts of 6 of 6 exposures with `-q 1`, 2 of 2 with `-q 1.5`, and 1 of 6 with `-q 2`. The default `-q 4` passed.

**Cause.** From reading the code: `recovery._rank_sample_indexes` is empty unless the sample has enough differences above three quantization steps, so no sample key is queried.

**Fix.** None was attempted, for lack of time to test one. A sample below that threshold may also match another exposure, whose alerts would then be dropped.

**Cost.** None.

**Test.** `tests/client/test_watch_delivery.py::test_watcher_without_its_journal_does_not_process_quantized_files_again`, with an expected failure.
