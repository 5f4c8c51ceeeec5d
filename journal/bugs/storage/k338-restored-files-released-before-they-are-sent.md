# K338: a small site with a bucket did not pass its backlog on

**Found by.** A review of an independent tester's history, in which one image stalled for over 80 s.

**Symptom.** `base` has little space and a bucket, and `main` fetches a backlog of 12 images from it over a slow link. With relays of 8 MB, the 12 large files
were restored 24 times. With 3.2 MB, 10 of the 12 images had not arrived after 240 s, and nothing had moved for over 150 s. In the simulator, three images
that take 48 s on the link took 211 s and 16 restores. No data was lost.

**Cause.** Below its limit of free space, the site released the images that another site needs oldest first, so it began with the one that it had just
restored and was sending. It also released nothing for a restore that did not fit, so a file larger than the gap between the two limits was never restored.

**Fix.** Such images are released newest first, as in an eviction. One that was restored for another site stays for 20 s, unless the relay is below twice its
reserved space. The site also frees the space for the largest file of the next offloaded images that another site lacks. The run with 3.2 MB now ends
after 210 s, of which the link needs 121 s.

**Tests.** In `tests/simulation/test_bucket_sites.py`: `test_small_site_keeps_a_restored_file_while_it_sends_it`,
`test_restored_file_is_released_when_its_site_is_full`, `test_site_releases_the_files_that_another_site_fetches_last` and
`test_site_makes_space_to_restore_a_large_file_for_another_site`.

**Cost.** While it supplies a backlog, a site can stay below `min_free_fraction`, down to twice its reserved space. A very small one releases local files
before `local_retention_days`.
