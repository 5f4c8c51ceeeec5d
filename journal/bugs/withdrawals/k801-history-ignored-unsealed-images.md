# K801: `history.complete` was true while an earlier image waited unsealed

**Found by** an independent tester. One detector of E1 was late, E2 was published first, and every known source of E2 passed as a certain first detection.

**Cause.** A ledger listed only sealed images as pending, and only the summit knows the others.

**Fix.** The summit's inventory has the earliest unsealed science image of each program, so the answer discloses no private image. The value is refreshed together with the set of sealed images, and otherwise
once a second, so a declaration spends none of the inventory's burst of updates. A ledger answers only when that inventory includes the image in question.
A declaration without any file counts for `seal_timeout_s`, because it never closes by itself and would make every later history incomplete.

**Cost.** Two optional inventory fields. Under a high rate, a history waits for the summit's next inventory, at most 2 s. A summit of 0.7.0 advertises nothing.

**Test.** `tests/ledger/test_unsealed_exposures.py`.
