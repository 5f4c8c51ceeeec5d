# K766: a restart started the timeout of a second copy again

Found by an independent tester. A steady camera leaves no gap, so each copy waits for `COPY_TIMEOUT_S`. The ledgers were restarted after 36 s, and the loss of one host at each site
after 70 s took files of all 37 images that were over a minute old.

**Cause.** The timeout started whenever an object became a candidate in the running process. A relay's restart did the same, because it withdraws the receipt for a moment.

**Fix.** An object waits once. Whatever the catalog had at start-up, or a relay lists in its first report, counts as having waited, and is copied after `link_timeout_s`, in which
existing copies are reported. Only an inessential copy waits again.

**Rejected.** The age by the readout time, which a camera may state freely. Storing each start time needs a wall clock, and is lost with the catalog.

**Cost.** After a restart, `summit` and `base` may both copy the images of the last 40 s, also during a readout. In the tester's case, `base` made 456 needless copies of files.

**Test.** `test_restart_does_not_start_the_timeout_of_a_copy_again` in `tests/simulation/test_second_copies.py`, for a ledger's restart, its disk loss and a relay's restart.
