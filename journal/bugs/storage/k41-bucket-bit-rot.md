# K41: an object that rotted inside MinIO counted as held

Found by an independent tester. MinIO answered 503 for one key. The site never repaired it, and `base` stopped evicting.

**Cause.** Every server error counted as an outage, and every eviction round selected the same oldest image.

**Fix.** An object is corrupt after three failed reads, each followed by a listing that works. An upload of the same bytes replaces it (K158). An image
that a round could not verify is passed over for a minute.

**Test.** `tests/object_store/test_bucket.py::test_object_that_rots_inside_the_service_is_corrupt_and_is_replaced` and
`tests/simulation/test_small_disks.py::test_image_that_cannot_be_verified_does_not_stop_eviction`.

**Cost.** A service that fails reads for seconds and still lists causes a needless repair.
