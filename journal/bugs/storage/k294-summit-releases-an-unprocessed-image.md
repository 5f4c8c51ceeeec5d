# K294: a silent bucket at the summit withheld an image's alerts

Found by an independent tester. In an outage of `summit-base`, a summit with `local_retention_days = 0` deleted an image's local files. The bucket went
silent and the link returned. The batch came only after the bucket's return.

**Cause.** Only a processing site kept the images that wait for a batch.

**Fix.** The summit keeps them too, whatever `local_retention_days` and `min_free_fraction` are, until it has under 3.5 reserves free. Another independent
tester showed that this omitted references and late files, which need no batch of their own. It now also keeps whatever no processing site holds.

**Limit.** With less, it releases them, because the only alternative is to refuse the camera. No path to their pixels is up while the bucket is silent.

**Test.** `tests/simulation/test_bucket_sites.py::test_summit_with_free_space_keeps_an_image_until_it_has_a_batch` and the test after it. K46's test now fills the summit
to cause its release.

**Cost.** In an outage, the summit's disks fill further than `min_free_fraction`.
