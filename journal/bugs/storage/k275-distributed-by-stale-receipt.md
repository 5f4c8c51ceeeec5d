# K275: `reference add` returned while `base` was down with erased disks

**Found by** a review of a recorded history, and reproduced in the simulator.

**Symptom.** `base` stored a reference while `main` was down, and then lost its disks. When `main` returned and stored the reference, `reference add` returned,
although only one processing site held it. A wait for an image's `distributed` milestone did the same.

**Cause.** Both checks read the last inventory of each site, however old it was.

**Fix.** Only the inventory of a site that still answers counts, as for "saved". A reference that has been distributed stays so.

**Test.** `tests/references/test_distribution_wait.py`.

**Cost.** If a site fails after it has stored the reference and before the other one has, the command waits as if it had failed earlier.
