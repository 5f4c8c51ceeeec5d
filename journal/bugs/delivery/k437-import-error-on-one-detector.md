# K437: An `ImportError` on one detector withheld the whole batch

**Found by.** An independent tester.

**Symptom.** A plug-in imports an absent module in a branch that one detector takes. Both sites retried without limit, and the image got no batch
until the module was installed. A `ConfigError` from the plug-in's function had the same effect.

**Cause.** Since K50, every `ImportError` was a fault of the relay, so that a broken installation committed no failed detectors.

**Fix.** One rule: whatever the plug-in's function raises, except `InvalidInputError`, is an attempt, and the third fails the detector by name.
`polaris reprocess` repairs it. Only the import of the module and `validate_parameters`, which see no file, are faults of the relay.

**Wrong guess.** The fix was thought to need a comparison with the image's other detectors, or else K50 would return. It does not:
`publication/result_choice.py` has since made a result with crashes wait for the other site's, and prefers the one with fewer.

**Cost.** If both sites lack a module that the function always imports, or the other site is unreachable, batches commit with failed detectors instead of waiting.

**Test.** `tests/pipeline/test_pool.py`: `test_import_error_on_one_detector_ends_in_a_named_failure`, `test_plugin_that_never_succeeds_ends_in_a_named_failure`.
