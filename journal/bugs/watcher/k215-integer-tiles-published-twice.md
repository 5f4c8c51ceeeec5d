# K215: Integer tiles that were encoded again were published again (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** A header edit of GZIP_2 tiles, or a change from Rice to gzip tiles, repeated every alert.

**Cause.** The pixel digest covers the compressed bytes, and only floating-point tiles were expected to change them.

**Fix.** Any tiles other than Rice-coded rows are compared like floating-point ones. The client now also samples gzip-coded rows.

For a file without a time of day, astropy decodes the sample of any other tiles. It did not crash on any of 2,600 corrupt HCOMPRESS and PLIO files.

**Open.** Such a file if the client's package is installed without astropy, if HCOMPRESS has a scale above 0, or if PLIO-coded pixels have a BZERO. That scale gives
no quantization step to compare by, and programs disagree on that offset. Without a sample or a time, the file equals a new exposure under a reused path.

**Failed attempt.** Taking such tiles for a version whenever the path and the header are equal passes the open tests. It fails
`test_undated_exposures_without_a_sample_are_processed_under_a_reused_path`, because every later exposure then gets no alerts.

**Cost.** The watcher imports astropy for the first such file, and decodes the sampled tiles of each.

**Tests.** In `tests/client/test_watch_encodings.py`, `test_integer_tiles_that_are_encoded_again_are_only_archived` and `test_undated_*`, with expected
failures for the open triggers.
