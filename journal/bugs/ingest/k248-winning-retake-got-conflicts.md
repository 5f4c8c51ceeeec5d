# K248: a retake that had won its ID got conflicts

Found by an independent tester. It is a regression of the K193 and K221 fixes.

**Symptom.** A restarted coordinator with an explicit `camera_id` got a conflict for repeating its retake's declaration. So did the retake's late
file with `--resubmit` and the coordinator's journal.

**Cause.** An explicit `camera_id` got the retake's suffix only while the first declaration was in memory. The journal expanded the late file's
declaration to every file, which the summit does not take for a resubmitted subset.

**Fix.** Once the journal has recorded a retake, the suffix applies after a restart too, and a resubmission is not expanded.

**Test.** In `tests/node/test_own_files.py`: `test_restarted_coordinator_repeats_the_declaration_of_its_retake` and
`test_resubmitted_file_joins_a_sealed_retake`.

**Cost.** For a retaken ID, `--resubmit` names only the given files, as it does without a journal.
