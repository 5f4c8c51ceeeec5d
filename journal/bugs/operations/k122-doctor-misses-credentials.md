# K122: `doctor` passed with unusable credentials

**Found by.** An independent tester.

**Symptom.** The exit status was 0 without a node certificate or the token key, and with a damaged signature.

**Cause.** The installed certificates selected the nodes to check. No check read the token keys, and the issuer was compared
by name.

**Fix.** Any credential of a host selects all of its nodes. The token keys are loaded, and the signature is verified.

**Test.** `tests/deployment/test_doctor.py`.

**Cost.** None.
