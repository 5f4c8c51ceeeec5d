# K257: A saved sidecar with a deferred notice joined the next exposure

**Found by.** A review of K256.

**Symptom.** The watched directory was unreachable when an image was saved, and returned with a second exposure in the same
subdirectory. The first image's sidecar was archived again as a file of the second, and its notice named the second image.

**Cause.** The journal kept a file's fingerprint only after its notice. Without one, the sidecar could not be distinguished
from a copy that a camera puts beside each exposure, which must join that exposure.

**Fix.** The table `deferred_notices` has the fingerprint and the digest of each saved file that its image's notice omitted.
A sidecar that matches both is reported, and is never planned.

**Cost.** One journal row for each such file, and one indexed query per scan for each waiting sidecar. An older journal gets
the table when it is opened.

**Test.** `tests/client/test_watch_deferred_notices.py::test_saved_sidecar_does_not_join_the_next_exposure`.
