# K292: a relay that could not reach its bucket blocked another site's repair

Found by an independent tester. `base` had its images only in its bucket, from which one of its two relays was cut off. After a disk loss, `main`
got half of each image and nothing more for 120 s, although the other relay and `archive` could supply the rest.

**Cause.** Only the ledger's own requests decide whether a bucket is reachable, so `base` kept its receipts. Each retry asked the same relay of the same site.

**Fix.** After every two requests without a file, the restore goes to the next relay in the file's ranking. That applies to the first object of a
window, and to those of which some files have arrived, because the others may only be queued. After three such requests, a window's first object that its source
has only in a bucket is also requested from the other neighbors that hold it.

**Test.** `tests/simulation/test_bucket_sites.py::test_repair_avoids_the_relays_that_cannot_reach_their_bucket`.

**Cost.** Behind a slow link, a second relay may restore the same file. If no relay of the source reaches its bucket, each object waits about 15 s.
