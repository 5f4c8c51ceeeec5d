# K47: local files were never released after a catalog loss

Found by an independent tester. Files stayed on the disks of a site with a bucket after their retention.

**Cause.** The bucket gave a receipt, so nothing queried the relays, and only claimed files are released. Late files were left in
the same way, because the release of the first manifest revokes every claim of the image.

**Fix.** The offloader queries each offloaded manifest that a relay stores and has no claim for.

**Test.** `tests/simulation/test_bucket_sites.py`: `test_files_are_released_after_a_relay_has_lost_its_catalog` and
`test_late_files_are_released_with_the_first_files`.

**Cost.** One more share query for each released image, including, once, those released before the upgrade, at up to 16 a second.
