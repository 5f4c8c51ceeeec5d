# K34: An image that was saved while its files were away got no notice

Found by an independent tester. The files returned after a remount, and were never listed.

**Cause.** They were journaled as saved although no notice had listed them.

**Fix.** Only listed files are journaled by their paths. The others are found again as copies of saved bytes (K27). No
unsaved file is given up while the directory is empty.

**Cost.** None.

**Tests.**

- `tests/client/test_watch_delivery.py::test_image_that_is_saved_while_the_mount_point_is_empty_gets_a_notice`
