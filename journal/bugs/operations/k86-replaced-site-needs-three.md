# K86: A replaced site waited for its third ledger

**Found by.** An independent tester.

**Symptom.** With two of three new hosts running, waiting images got no batch.

**Cause.** Admission needed an answer from both siblings.

**Fix.** One answer suffices if the silent sibling has the same generation as the new ledger. Since K121, that shows that one
command replaced both. Each bundle of that sibling then has what its answer would confirm, so the state equals one in which
it answered and crashed. The small generations of 0.5.0 do not qualify.

**Test.** `tests/protocol/test_admission.py`.

**Cost.** None.
