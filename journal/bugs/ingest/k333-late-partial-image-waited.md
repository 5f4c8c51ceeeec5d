# K333: a partial image that was declared after its deadline waited ten minutes

**Found by** an independent tester.

**Symptom.** A watcher started over 60 s after an exposure that lacked a detector, and declared the missing file by name. The other detectors had no batch 100 s later, with every path up.

**Cause.** Such an image was exempt from the 50 s rule, because it is late in any case, and so waited for `seal_timeout_s`.

**Fix.** It is sealed after 50 s without a file, like an image whose upload an outage has interrupted. Sealing after 2 s was rejected, because it would split every backlog image whose upload pauses.

**Test.** `tests/simulation/test_sealing.py::test_image_that_is_declared_late_waits_50_s_for_a_file_and_is_listed_meanwhile`. It replaces the test of the ten minutes.

**Cost.** A late upload that pauses for 50 s gets a supplementary image.
