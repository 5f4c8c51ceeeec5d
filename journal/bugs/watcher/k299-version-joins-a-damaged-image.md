# K299: The new version of a lost file got no notice

**Found by.** An independent tester's random camera, with summit faults.

**Symptom.** A summit relay lost the only copy of a sealed file, which the camera had compressed. The compressed file got its alerts, but never a notice.

**Cause.** Under a name that the image did not have, it joined that image as a late file. An image that has lost a sealed file is not saved (K229).

**Fix.** The watcher closes such an image, so each later file gets an ID of its own.

**Cost.** A detector that is still missing from that image becomes an image of its own too.

**Test.** `tests/node/test_watcher_lost_file.py::test_every_file_in_the_directory_gets_a_notice`.
