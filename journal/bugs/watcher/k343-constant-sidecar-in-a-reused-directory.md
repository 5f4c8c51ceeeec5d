# K343: A constant sidecar in a reused directory gets its notice before its exposure arrives (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester.

**Symptom.** A camera copies one sidecar with `cp -p` into a reused or a night's directory before the FITS files, and deletes what the notices list. With `--file-count`, each image after the first
lacks it, and is never saved.

**Cause.** Its bytes and modification time are those of a saved file. The fix of K279 lets such a file wait only under an unused ID or a later number.

**Failed attempt.** Letting it wait everywhere passes the test. A saved sidecar whose mode or owner changes looks the same, and then takes the place of the next exposure's own, so
that image is saved with a wrong file. That fails `test_saved_sidecar_whose_mode_changes_does_not_join_the_next_exposure`.

**Cost.** None, because nothing has changed. A copy without the modification time is not affected.

**Test.** `tests/client/test_watch_timing.py::test_constant_sidecar_with_a_preserved_time_waits_in_a_reused_directory`, which is expected to fail.
