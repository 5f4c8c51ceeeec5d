# K336: a copy of a rival image at an isolated summit ledger got alerts again

**Found by** a review of [K261](k261-late-file-of-a-copied-rival.md), and reproduced in the simulator.

**Symptom.** One of three summit ledgers was cut off. A rival image's late file went to the other two, and its camera submitted the exposure under another ID to the isolated one. That file's alerts came twice.

**Cause.** A ledger omits from a copy only those files of a rival whose manifests it has.

**Fix.** A ledger seals a rival's late files, or an image that shares a file with a rival, only once it has every manifest that a sibling had after that became due.

**Open.** A ledger that was cut off before the rival was sealed takes the copy for a new image, and all its alerts come twice. A camera must submit one exposure under two IDs for that.
Making every seal wait for a sibling was rejected, because a lone ledger could then report no image as held, and two ledgers could still seal at the same instant. The proposer cannot omit
the files either: the two IDs have independent registers, and a restored batch must follow from its manifest and its inputs.

**Test.** `tests/simulation/test_rival_images.py::test_copy_of_a_rival_at_an_isolated_ledger_repeats_no_alerts`. The open case is an expected failure.

**Cost.** With three summit ledgers, those seals take up to 0.5 s longer, and wait while no sibling answers.

**Later resolution.** Two explicit IDs are defined as two images, and a watcher derives one ID for each exposure. The partial fix is deleted. See [the decision](../../decisions/named-submissions.md).
