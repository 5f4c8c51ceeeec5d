# K132: Three wrong figures in `status` and `reference list`

**Found by.** An independent tester.

**Symptom.** Ten calibration frames ended `subtraction_failed`. A site of one host counted supplements under `TWO HOSTS`. An
incomplete reference was `usable`.

**Cause.** The status had the last ten batches of any kind. A manifest without files meets every placement rule. The listing
ignored `partial`.

**Fix.** The status also has the newest science image while that has failed. Manifests without files are not counted, and the
reference is `partial`.

**Test.** `tests/health/test_hidden_faults.py`.

**Cost.** After a new batch, a status request reads up to 2,048 headers if it finds no science image sooner. It searches no
further.
