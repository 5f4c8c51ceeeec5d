# K358: an image with a file named " .." never reached MinIO

**Found by.** An independent tester.

**Symptom.** The upload was repeated without end, and the image stayed on the site's disks.

**Cause.** MinIO trims the spaces of each component of a key, and answers with the status 400 if `.` or `..` remains.

**Fix.** Such a file is uploaded to its alternate key, with the name percent-encoded. A read still tries the plain key first, where another service may have it
from an earlier release, and takes the status 400 for that key as absence.

**Test.** `tests/object_store/test_bucket.py::test_name_that_minio_takes_for_a_relative_path_is_stored`.

**Cost.** `aws s3 sync` of the image's prefix omits that file. If an earlier release stored a second version of such a name in another service, that version
counts as missing, and is fetched from another site and uploaded again.
