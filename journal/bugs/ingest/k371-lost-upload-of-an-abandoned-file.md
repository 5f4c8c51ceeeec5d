# K371: A coordinator is told "saved" after the summit has lost an abandoned file that had arrived

**Found by.** An independent tester, in a random history.

**Symptom.** An image was saved with one file abandoned. Its readout host then uploaded that file, and the summit lost its disks before it had left. The
coordinator's wait returned "saved" and listed the file in `abandoned_files`. A coordinator that ignores this field lets the host delete the only copy.

**Cause.** Only the host knows of the upload.

**Fix.** None exists at the summit or the coordinator: both have the same state as if the host had never returned, and must then report "saved".
The host's own wait compares its digests, and the manual requires it.

**Rejected.** Refusing every name that was abandoned before the coordinator's latest declaration. A restarted coordinator would wait for good, and one that does not
declare again would still be told "saved".

**Test.** `tests/simulation/test_contention.py::test_image_is_not_saved_after_the_summit_has_lost_a_file_that_arrived_after_its_abandonment`, an expected failure.

**Cost.** None.

**Later fix.** A wait lists the saved digests, which alone permit a deletion, and a host waits with the handle of its own upload. See [the decision](../../decisions/named-submissions.md).
