# K913: a small `base` with a bucket filled with incomplete images

Recorded as a suspected bug, and reproduced in the simulator: in an ocean outage, the first files of many images fill `base`. It could complete none, and uploaded only complete ones, so nothing was saved.

**Fix.** After 5 s in that state, the site uploads the files of its newest incomplete images, reads them back and releases them. It fetches them again in their turn. The oldest image keeps its files.

**Rejected.** Reserving space for whole images needs the manifest, which follows the pushed files. Deleting without the upload would weaken the rule for releases (K39).

**Cost.** Those files cross the summit's link twice. Without a bucket, a full `base` can save nothing more in an outage anyway.

**Test.** `tests/simulation/test_incomplete_images.py`.
