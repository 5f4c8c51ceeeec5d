# K293: a drain never ended while an image had a lost file

Found by an independent tester. With one file deleted at every site, `object_count` of each draining relay stayed at 1.

**Cause.** The rebalancer took only objects with a receipt, and released nothing while an assigned relay lacked any file.

**Fix.** It also takes the objects without a receipt of which a draining relay has a file, and does not wait for a file that no relay has.
Each file is still released only after its owners have read their copies.

**Test.** `tests/simulation/test_draining.py::test_drain_moves_the_other_files_of_an_image_with_a_lost_file`.

**Cost.** Until the drain ends, the ledger repeats the share queries of each such image, in the window of 16 objects that it shares with other moves.
