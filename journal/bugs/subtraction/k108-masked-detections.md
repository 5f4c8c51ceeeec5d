# K108: Masks on a plug-in's columns were ignored

**Found by.** A review, as lead L13.

**Symptom.** The number under the mask was published.

**Cause.** `numpy.asarray` drops a mask.

**Fix.** A masked value counts as not finite, and fails the detector with that reason.

**Test.** `tests/pipeline/test_reliability.py::test_masked_value_of_a_plugin_column_is_not_published`.
