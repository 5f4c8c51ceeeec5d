# K378, K379: the client trusted an ID once it had forgotten its own files

**Found by.** An independent tester.

**Symptom.** `wait_for_milestone` reported "saved" for a file that no site had: after 1,024 further images, or after a repeated `declare_object`.

**Cause.** The client kept each image's digests in bounded caches, and a missing entry meant "nothing to compare".

**Fix.** The client keeps nothing. A call returns a handle with the submission ID and the digests, and a wait without one is refused
([decision](../../decisions/named-submissions.md)).

**Test.** `tests/node/test_own_files.py::test_handle_detects_a_file_that_the_summit_lost_after_its_abandonment`

**Cost.** Programs that pass an ID must pass the handle.
