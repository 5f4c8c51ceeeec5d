# K167: images that were evicted during an outage of the bucket never reached it

Found by an independent tester. After its bucket returned, a small `base` stayed at 24 of 40 images.

**Cause.** Local files were released until 3.5 reserves were free, but an evicted image is fetched only if 4 reserves stay free.

**Fix.** While an evicted image waits, the site releases uploaded files until that image can be fetched.

**Test.** `tests/simulation/test_bucket_sites.py::test_images_that_were_evicted_before_their_upload_reach_the_bucket`.

**Cost.** Meanwhile some local files are released before `local_retention_days`.
