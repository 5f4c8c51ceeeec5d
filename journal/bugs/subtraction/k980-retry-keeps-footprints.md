# K980: a retry kept the footprints of extensions whose alerts it dropped

**Found by.** A tester's lead, confirmed on the assembly only.

**Cause.** `_select_extensions` removed the alerts and the problems of the extensions that were not retried, but not their footprints. These then stated a limit with the status `ok`, also where the retry had failed.

**Fix.** It removes their footprints too.

**Test.** `tests/publication/test_assembly.py::test_retry_has_only_the_footprints_of_its_extensions`.
