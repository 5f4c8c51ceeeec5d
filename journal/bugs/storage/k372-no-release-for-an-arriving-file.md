# K372: A site with a bucket released nothing for an arriving file that did not fit

**Found by.** An independent tester, who attacked K338's fix.

**Symptom.** In an ocean outage, a file of 4.5 MB did not fit the 2.9 MB that were free at `base`. Its image stayed unsaved, although the bucket had every other file.

**Cause.** The free space was above `min_free_fraction`, and a release counted the next restore and the next refill, but not the next arriving file.

**Fix.** A release covers the same shortage as an eviction.

**Test.** `tests/simulation/test_bucket_sites.py::test_site_makes_space_for_a_large_arriving_file`.

**Cost.** None, except that those files leave the disks earlier.
