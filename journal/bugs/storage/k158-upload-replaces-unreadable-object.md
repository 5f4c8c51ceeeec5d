# K158: An upload replaced another exposure that the bucket could not return

**Found by.** An independent tester.

**Symptom.** With 5 s of status 503 on reads, a rival's files replaced a saved exposure's only copy. No release had this bug.

**Cause.** The first fix of K41 took an unreadable key for the uploaded file's own rotten copy.

**Fix.** An unreadable key is replaced only if the listing omits it or gives it the ETag of the uploaded bytes. Otherwise the file
goes to its alternate key, which a reader also tries after a server error. Always using the alternate key would leave the
documented key of a rotten file unrepaired.

**Cost.** A service whose ETags are not MD5 digests gets the repair under the alternate key.

**Test.** `tests/object_store/test_bucket.py::test_upload_never_replaces_another_file_that_it_cannot_read`.
