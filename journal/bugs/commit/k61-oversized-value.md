# K61: a batch within every limit exceeded the message size

**Found by** an independent tester.

**Symptom.** An image of 20,000 files with the longest names and 47.8 MB of extra fields never committed: "message too large".

**Cause.** The limits counted alerts and columns, but a message also carries the manifest and each result's names.

**Fix.** `encode_batch` measures the encoded batch with its manifest, and lowers both limits in steps of a tenth until they fit. Results name what they
omit. A batch that fitted before has the same bytes, so it can still be recomputed.

**Test.** `test_largest_manifest_and_largest_results_fit_in_one_message_with_every_alert` in `tests/publication/test_assembly.py`.

**Cost.** One more encoding of the manifest for each batch.
