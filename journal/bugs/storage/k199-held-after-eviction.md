# K199: other sites reported an image as held after its eviction

Found by a review of recorded histories with 8 MB relays. Two runs had 16 statuses that called an image held at a site without its
files. Each ended within 0.35 s of that image's eviction.

**Cause.** A site withdrew its receipt and sent the release in one step, so the deletion overtook the inventory on its way to other ledgers.

**Fix.** After the verification, the ledger withdraws the receipts of all the image's manifests, and releases the files 1 s later. It checks
the other sites' receipts again then. The site's other replicas follow its inventory. A round takes 16 images instead of 8, to keep the rate for small images.

A ledger that was cut off still counted the copy until its link timed out (K265).

**Test.** `tests/simulation/test_small_disks.py::test_no_ledger_reports_an_image_as_held_when_its_eviction_deletes_it`.

**Cost.** Each round frees its space 1 s later.
