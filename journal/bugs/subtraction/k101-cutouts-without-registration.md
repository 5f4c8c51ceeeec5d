# K101: A plug-in's alert had no cutouts

**Found by.** An independent tester.

**Symptom.** `fetch ALERT_ID` failed for good if `builtin-1` could not register the pair, as under cloud.

**Cause.** All three cutouts depended on the registration by stars.

**Fix.** Without it, the reference is aligned by the two WCS, or else by equal shapes, as the plug-in received it. Without either,
the reference and difference cutouts are NaN.

**Test.** `tests/pipeline/test_cutouts.py::test_pair_that_cannot_be_registered_has_cutouts`.
