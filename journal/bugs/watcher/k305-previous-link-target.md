# K305: A restart forgot the exposure that waited in a link's previous target

**Found by.** An independent tester.

**Symptom.** The link changed and the watcher restarted while an exposure waited for a detector. That exposure was never submitted.

**Cause.** The fix of K278 kept the previous target only in memory.

**Fix.** A watcher whose path has a link also scans the other directory of its journal's latest snapshot.

**Cost.** A previous target without a waiting exposure is not scanned after a restart.

**Test.** `tests/client/test_watch_delivery.py::test_exposure_that_waits_in_the_previous_target_of_a_link_is_submitted_after_a_restart`.
