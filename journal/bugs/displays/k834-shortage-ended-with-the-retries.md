# K834: a shortage of space was "Resolved" when the camera gave up

**Found by** an independent tester.

**Cause.** The summit knew of a refusal only for 5 or 10 s after the last attempt. A site's card had no place for a shortage, and the page had only the newest 48 images.

**Fix.** An open object remembers its refusal. The shortage lasts until its missing files would fit, and the image's status then still names the refusal. A site without space has the limitation
"no space", on its card and in `status`. The page lists the newest 200 images of the last 24 hours that were not on time, and counts the rest.

**Limit.** The refusal is in the catalog of each ledger that saw it. It outlasts a restart, but not the loss of that disk, after which the image is only partial until the camera retries.

**A wrong guess.** The first test with a really full file system failed, because the relay freed its reserve of 4 MiB and stored the small image there. The display was right.

**Tests.** `tests/health/test_hidden_faults.py::test_image_that_does_not_fit_at_the_summit_waits_for_space`, and in `tests/health/test_outdated_states.py` the tests of a full file system and of a late image.
