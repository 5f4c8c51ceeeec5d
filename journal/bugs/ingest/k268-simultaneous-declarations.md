# K268: simultaneous declarations at two summit ledgers got the same space

Found by a review of the K249 fix, and reproduced in the simulator. With 16 MB free, two images of 10 MB both got a plan.

**Cause.** A ledger that is not active returned a plan at once, before it and the active ledger knew of each other's declaration.

**Fix.** With space for fewer than 17 images of that size, it returns the plan only after the active ledger has sent the submission back. By then the
active ledger reserves the space, and has sent the submissions that it granted earlier. No message is new.

**Limit.** Unknown grants of over 16 times the image's size can still overlap it. So can the grants of ledgers that are cut off from each other,
each of which is active: the summit must take pixels while it has space.

**Tests.** In `tests/simulation/test_small_disks.py`: `test_simultaneous_declarations_at_two_ledgers_do_not_get_the_same_space` and the next one.

**Cost.** On a nearly full summit, the first declaration at such a ledger gets 503. The client then asks the next ledger, or repeats it.
