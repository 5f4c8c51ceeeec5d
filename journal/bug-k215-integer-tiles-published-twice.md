# K215: Integer tiles that were encoded again were published again (partly open)

**Found by.** An independent tester.

**Symptom.** A header edit of GZIP_2 tiles, or a change from Rice to gzip tiles, repeated every alert.

**Cause.** The pixel digest covers the compressed bytes, and only floating-point tiles were expected to change them.

**Fix.** Any tiles other than Rice-coded rows are compared like floating-point ones. The client now also samples gzip-coded rows.

**Open.** A file without a time of day whose tiles are HCOMPRESS, PLIO or not rows. The client has no decoder for them, and
without a sample or a time the file equals a new exposure under a reused path.

**Cost.** None.

**Test.** `tests/client/test_watch_encodings.py::test_integer_tiles_that_are_encoded_again_are_only_archived`, with an expected
failure for each open trigger.
