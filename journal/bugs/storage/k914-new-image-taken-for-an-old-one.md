# K914: an image from just before a ledger's crash got no second copy

Found while testing the fix of K765 and K766: of 300 images in an outage with three restarts, one had no second copy after a minute. It had been sealed 0.3 s before a kill.

**Cause.** A ledger stores the objects that it has admitted with each plan, so twice a second. At a start, every other object counted as one of release 0.4.0, which is copied only above 50% free.
The newest 64 sequence numbers are exempt, which this image evidently was not. A second run with free disks could not show it, and `status` gave the hint: it named 1,758 objects without space, and 1,757 were old.

**Fix.** The ledger also stores which objects existed at its first plan. No later one can be from before the upgrade.

**Test.** `test_image_from_just_before_a_restart_is_not_taken_for_one_of_an_old_release` in `tests/simulation/test_second_copies.py`.
