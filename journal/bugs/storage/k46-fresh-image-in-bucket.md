# K46: a fresh image that was only in the summit's bucket was late

Found by an independent tester. After an outage of 22 s, the batch came only after the deadline.

**Cause.** No `RestoreRequest` was sent for a fresh image.

**Fix.** It is sent when the source lists the image as offloaded.

**Test.** `tests/simulation/test_bucket_sites.py::test_fresh_image_is_restored_from_the_bucket_of_the_summit`.

**Cost.** None.
