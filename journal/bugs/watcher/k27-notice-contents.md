# K27: A notice named only paths

Found by a review of the manual. A camera that had written a path again could not tell that a notice meant the earlier
file. A renamed copy got no notice.

**Cause.** The journal had no digest of whole files.

**Fix.** A notice has each file's size and BLAKE3 digest. A file whose bytes are already saved is verified and gets its
own notice. A file's fingerprint now includes its change time, which fixes a suspected bug that reproduced: a rewrite
with the same size and modification time went unseen.

**Cost.** After `chmod` or a new hard link, a file is read again and its notice is repeated. Copies of files that
release 0.5 saved still get no notice.

**Tests.**

- `tests/client/test_watch_delivery.py::test_notice_has_the_size_and_digest_of_each_file`
- `tests/client/test_watch_delivery.py::test_copy_of_a_saved_file_gets_a_notice_and_no_image`
- `tests/client/test_watch_delivery.py::test_rewrite_that_keeps_size_and_modification_time_is_another_exposure`
