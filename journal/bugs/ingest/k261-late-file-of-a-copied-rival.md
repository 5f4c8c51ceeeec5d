# K261: a late file of a rival image and of its copy got alerts twice

Found by a review, and reproduced in the simulator.

**Symptom.** A rival image had abandoned files. Its camera submitted the whole exposure under another ID, and also uploaded one of those files
to the rival. That detector's alerts were published under both IDs.

**Cause.** The search for a copy read only images of the rival's size, and a rival that still lacks a file is smaller than its copy. The search
could also run before the copy's manifest had reached the processing site.

**Fix.** The size counts only for a rival that has always been whole. The search runs only when the summit's inventory lists the rival's
manifests, and the processing site has every manifest of that inventory. A copy is thus either sealed earlier and found, or sealed later by
a summit that omits the file itself.

**Not covered.** Two summit ledgers that cannot reach each other can seal the late file and the copy independently. That is K336.

**Tests.** In `tests/simulation/test_rival_images.py`: `test_late_file_that_reaches_a_rival_just_before_its_copy_is_sealed_gets_alerts_once` and
`test_late_file_of_a_rival_that_overtakes_the_manifest_of_its_copy_gets_alerts_once`.

**Cost.** A processing site that has not heard the summit since its own start seals no rival image. For a rival that has lacked a file, the
search reads every manifest with its field and band from a day before its readout.
