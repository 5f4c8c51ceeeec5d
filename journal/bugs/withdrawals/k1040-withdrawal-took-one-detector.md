# K1040: a withdrawal took one detector of a released exposure

**Found by** an independent tester. `withdraw` and `--supersede` left five of six detectors standing, and exited with 0. It was a regression from [K797](k797-operations-took-the-whole-id.md).

**Cause.** Released files share a batch only if a header time proves one exposure ([K414](../ingest/k414-release-mixes-undated-exposures.md)). K797 took each other batch for an exposure of its own.

**Fix.** `siblings.find_siblings` lists the exposures of an ID that agree with the named one in labels and header time, and lack its detectors. If no detector repeats among them, they pair with one
reference and their readouts lie within `deadline_s`, which is the rule for an image's own files, the operation takes the later ones too. A withdrawal does so in one batch, and a supersession in one for each.
Every other candidate that stands is named in `sibling_image_ids`, and the command exits with 1. A plain `reprocess` retries all candidates. A request first waits for a release that is in progress.

**Rejected.** One exposure key for all candidates would give files another file's readout time, as in K414, and would not cover stored batches.

**Cost.** An optional reply field. Two undated exposures with disjoint detectors within `deadline_s` are withdrawn together, which the reply states. A withdrawal of a released exposure waits for
the ledger's knowledge of references and for open comparisons. A client of 0.7.0 shows no candidates, and supersedes one image for each run.

**Test.** `tests/references/test_simulated_siblings.py`.
