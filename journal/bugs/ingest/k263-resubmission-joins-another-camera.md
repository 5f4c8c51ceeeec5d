# K263: `--resubmit` added files to another camera's exposure

Found by an independent tester as a lead, and reproduced in the simulator.

**Symptom.** Two cameras had each uploaded a part of one ID, and the one with more files had declared no fingerprints. The other's missing files,
sent with `--resubmit`, completed the wrong exposure, and the mixture was saved. A tester then showed that such files also joined
a lone declaration of another field, and were subtracted from its reference.

**Cause.** A resubmission continues every submission whose fingerprints do not contradict it, and the summit took the one with the most files.

**Fix.** A resubmission joins the submission with its fingerprint or `camera_id`. If there is none, it gets a conflict if two exposures fit, or if its
field or band contradicts the only one.

**By design.** If only one exposure is open or sealed, and has neither other labels nor a fingerprint of the given files, `--resubmit` joins it, and then waits for its
other files. The option states that the image is the same, and a readout host without its journal sends the same request.

**Tests.** In `tests/simulation/test_contention.py`: `test_resubmitted_files_join_the_exposure_with_their_fingerprints`,
`test_resubmitted_files_that_fit_two_exposures_get_a_conflict` and `test_resubmitted_files_do_not_join_an_exposure_with_another_label`.

**Cost.** While two exposures without fingerprints compete for an ID, a host without its journal cannot add files to either. If a coordinator's field or band
differs from the headers, `--resubmit` needs `--field` or `--band`.
