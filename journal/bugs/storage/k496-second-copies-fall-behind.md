# K496: Second copies fell behind many small images

**Found by.** Reading the windows against the target of 22 images a second. No run had shown it, because the cluster was slower still.

**Cause.** The window held 16 objects of any size, and a copy takes two plans of 0.5 s. At most 16 images a second got a second copy, so the promise of one within a minute would have failed.

**Fix.** `estimate_load` counts a small object as 1/32 of a large one. Its copy is requested from the claims, and claimed without a reply.

**A failed attempt.** The first version bounded the window only by load. With 3.2 million unreadable rows, the loop read all of them in one tick, and the watchdog ended the ledger.
The number of examined objects is bounded too.

**Test.** `test_burst_of_small_images_gets_its_second_copies_at_once`.
