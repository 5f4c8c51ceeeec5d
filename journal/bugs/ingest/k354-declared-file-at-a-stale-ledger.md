# K354: a coordinator was told "saved" for a declared file that was never uploaded

**Found by** an independent tester.

**Symptom.** A coordinator added a file to a saved image while one of three summit ledgers was paused. Its wait reached that ledger as it resumed, and returned "saved".

**Cause.** With `compares_digests=1`, a ledger answers from its own state, and the client checks the reply. It checked only the files that were stored or that it had uploaded.

**Fix.** Each wait and each submission also requires that every name of its declaration is sealed or abandoned. Step 5 of the HTTP procedure says the same.

**Test.** `tests/node/test_own_files.py::test_milestone_from_a_ledger_that_missed_a_declared_file_is_not_accepted`.

**Cost.** None.
