# K351: Files pair with another detector's reference after a change of `keywords.detector`

**Found by.** An independent tester, at e4ab00d. **Fixed in the last section.**

**Symptom.** `CCDNUM` counts from 1 and `SLOT` from 0. After `detector = "SLOT"` was set, the late files of an image were subtracted from the neighboring detectors' files of its reference.
`builtin-1` refused those pairs. A plug-in that does not register published their alerts.

**Cause.** Equal detector names pair, and a manifest does not record the keyword of a name. It has only the name's index in `header_names`, which is 0 for both `DETECTOR` and a configured keyword.

**Fix.** In a supplementary image, a file stays unpaired if that index is neither its reference file's nor that of a published file of its image.
The batch names it as `no_reference`, and `reprocess` pairs it with the reference that was registered again.

**Open.** Without a published file there is no such evidence: a new image with the old reference, or an old image that is processed with the new reference. Nor is there any if the old keyword was `DETECTOR` or a configured one.

**Rejected.** Refusing every pair of different indexes would stop all alerts of a survey that sets `detector = "CCDNUM"` and keeps its references, as the manual allows, or whose templates have another card than its images. It would also miss the cases with equal indexes.
A full fix records the keywords in declarations and manifests. That format change was not attempted, and could not cover stored references.

**Test.** `tests/ledger/test_pairing.py`: `test_late_file_with_another_detector_keyword_waits_for_a_reference_with_it`, and the expected failure `test_change_of_the_detector_keyword_pairs_no_file_with_another_detector`.

**Cost.** Such late files need a new reference and `reprocess`, even if the two keywords have equal values.

## The fix: cards, not names

Declarations and manifests now store the keyword of each value (`header_keywords`), and a client stores the common cards even if
`keywords.detector` is set. Files pair by the first distinguishing keyword that both have. The late files above pair with their own reference
files by `CCDNUM`, so `_unpair_other_keywords` and its cost are gone, and the expected failure passes.

My first rule compared different keywords only if both were common ones. K353's test refutes it: its images have only `SLOT`, and its
reference only `DETECTOR`. Values of different keywords are compared when the image is known to lack the reference's keyword, which holds for
each keyword that every client reads.

A reference of release 0.6.0 with a single value does not say whether that is `DETECTOR` or a configured keyword. It pairs by name, as before.
Refusing it when both readings match would stop the alerts of a survey that has changed nothing, and choosing the reading with more matches
is a guess that a permutation defeats. The manual says to register such a reference again when the table changes.
