# K318: A wait after a failed submission succeeded for the earlier exposure

**Found by.** An independent tester.

**Symptom.** `ingest_image`, `submit_object` or `upload_files` of a new exposure under a saved ID failed. `wait_for_milestone` then returned "saved", and no site had the files.

**Cause.** K311 covered only `declare_object`.

**Fix.** After a failed `upload_files`, the wait first repeats its declaration. After a submission that has not stored its files, or has got a conflict, the wait
raises `ConflictError` until a later declaration or upload succeeds, or an abandonment that K339 permits. A submission that timed out only in its own wait can still be awaited.

**Test.** `tests/node/test_own_files.py::test_wait_after_a_failed_submission_is_not_told_saved`.

**Cost.** A client whose upload failed, and that another process then completed, must repeat its call or pass `force=True`.
