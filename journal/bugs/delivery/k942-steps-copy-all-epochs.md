# K942: each step that changes a set copies all of its epochs (open)

**Found by** the profile for [K788](k787-stored-cursor-expires.md). With 2,200 epochs, 20 images one after another take 2.5 s in place of 1.2 to 1.8 s (one run, shared machine).

**Cause.** A `SequenceSet` is one dictionary by epoch. Adding a number copies it, and an operation on a changed set visits every entry. The time is spread over the ledger's step:
a fifth in `find_unknown_manifests`, and at most 7% in any other place. Epochs add up over restarts, programs and placements, and [no option removed that](../../decisions/cursor.md#fewer-epochs).

**Not tried.** A set of two levels, whose unchanged parts are shared and skipped by identity. Every message and stored record has the present form, so it needs a conversion at each.

**Test,** expected to fail: `test_work_for_one_new_batch_does_not_follow_the_epochs`.
