# K60: one unreachable reference file stopped every batch

**Found by** a review of the simulator, which skipped its deadline check in that state.

**Symptom.** In an ocean outage, with one reference file corrupt at the summit and at `base`, no new image got a batch.

**Cause.** Only science files could be left out of a batch.

**Fix.** When no reachable site has had a whole copy of a needed reference for half of the deadline, a processing site fails the detectors whose file it lacks. They
are owed their alerts like those of a lost science file, and follow in a supplementary image. The simulator now requires the batch within 60 s.

**Test.** `test_batch_is_on_time_without_an_unreachable_reference_file_whose_alerts_follow` in `tests/references/test_simulated_supplements.py`.

**Cost.** Each affected image has two batches, the first of them about 30 s after its readout.
