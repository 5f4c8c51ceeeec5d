# K362: A wait after a submission that could not read its files was told "saved"

**Found by.** An independent tester.

**Symptom.** An ID was saved with an earlier exposure. `ingest_image` of other files raised `InvalidInputError` for an absent path, or `upload_files`
raised `ConflictError`. The same client's `wait_for_milestone` then returned "saved", although no site had the new files.

**Cause.** K318 recorded only a failure after the declaration had been built, and only of `ingest_image` and `submit_object`.

**Fix.** A failure while the files are listed or described is recorded too, and so is a conflict of `upload_files`. An upload records its declaration
before it lists the files.

**Test.** `tests/node/test_own_files.py::test_wait_after_unreadable_or_refused_files_is_not_told_saved`.

**Cost.** After such a failure, a wait needs a successful submission, declaration or upload, or `force=True`.
