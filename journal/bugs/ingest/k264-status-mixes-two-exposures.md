# K264: `status` showed a rival's readout time with the winner's batch

Found by an independent tester as a lead, and reproduced in the simulator.

**Symptom.** While an emptied summit held another exposure under a published ID, `status` and `images` could show that exposure's readout time with
the committed batch. They also listed the summit as holding the image.

**Cause.** The client took the exposure from the site with the most bytes, and the batch from any site. A ledger that received the batch before its
manifest combined them in the same way.

**Fix.** The client takes the exposure from a site that has the batch. The copy of a site with another exposure and no batch is `unknown`. A ledger adds
the manifest of a received batch to its own if it is at the summit, or knows another manifest of the ID.

**Tests.** In `tests/simulation/test_rival_images.py`: `test_merged_summaries_have_the_exposure_of_the_batch_while_a_rival_waits` and
`test_summit_that_gets_the_batch_before_its_manifest_reports_the_winners_exposure`.

**Cost.** The copy of an isolated, emptied summit is also `unknown` if it is a resubmission with a new readout time.
