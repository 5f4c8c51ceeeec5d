# K317: A resumed ledger counted as evidence for its whole site

**Found by.** An independent tester.

**Symptom.** One ledger of `base` was paused while its siblings committed. They died, it resumed, and searches and `--no-follow` at `main` omitted those batches silently.

**Cause.** A ledger that had recovered once spoke for its site for the rest of its process, although two siblings can commit without it.

**Fix.** The majority rule of K250 always applies, and counts only siblings that have advertised within `link_timeout_s`.

**Test.** `tests/publication/test_evidence_after_loss.py::test_ledger_that_was_paused_during_a_commit_does_not_speak_for_its_siblings`. Its first form let
a dead sibling's last messages reach `main`, which was then rightly current. The corrected form fails without the fix.

**Cost.** A site with one live ledger of three gives no evidence. Searches have a warning if the third voting site is absent too.
