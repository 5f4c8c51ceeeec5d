# K797, K798, K800, K741, K950, K951: operations took an ID for an exposure

**Found by** independent testers and a review.

| ID | Effect |
| --- | --- |
| K797 | `--field F --supersede` withdrew a released exposure of another field, and subtracted F's reference from it. `withdraw ID` retracted it too. |
| K798 | A selection with `--reference-id` superseded another instrument's and band's images, and exited with 0. |
| K800 | A release of several exposures reported only the first, and exited with 0 although a later one failed. |
| K741 | Two exposures of one key with equal readout times had one row in a light curve. |
| K950 | A release for a withdrawn image was recorded, failed, and ended the health problem. |
| K951 | `--supersede` with the inputs of the current replacement skipped a later supplementary image that was withdrawn. |

**Cause.** Nothing represented a released exposure. The chain planned over all images of an ID, and one supplementary image ended a request.

**Fix.** An exposure of an ID is its readout time, field, band and `exposure_index`. The sealer records the index, which counts the exposures with one readout time. `SupplementChain` describes one exposure,
so withdrawals, inherited references and "is withdrawn" stop at its border. `SlotCoverage` plans each exposure separately, and a file that is released later joins the exposure of its siblings.
A request repeats while the reply has `has_more`, and names its first image, so that no failed file is attempted twice. A named reference must fit each exposure that is selected, superseded or released,
and a release is checked before it is recorded.

**Options for the identity.**

| Option | Verdict |
| --- | --- |
| The ID of the exposure's first image in each manifest | A node of 0.7.0 drops unknown fields, so one exposure could have batches with and without it, and get two rows. |
| A field of `Exposure` | It is part of `DetectorTask`, whose equality a relay of 0.7.0 would break. |
| Moving the readout time by 1 ms | It reports a false time. |
| An index that is absent unless times are equal (chosen) | Stored batches keep their meaning, and the search index keeps its format. |

`reprocess ID --reference-id R` still accepts any reference, because the operator names both, nothing is withdrawn, and that is the remedy for a wrong field name.

**Cost.** An optional field in manifests and outcomes. Exposures with equal times that 0.7.0 released stay merged in light curves.

**Tests.** `tests/references/test_simulated_exposures.py`, `tests/search/test_light_curves.py`.

An image whose files all reuse a key, such as `ID+CHECKSUM`, has no other exposure. Its release is its own exposure, so `withdraw` of that ID still retracts the alerts.
