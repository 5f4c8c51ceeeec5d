# K245: a late file made the summit seal manifests without end

Found by an independent tester. It is a regression of the K193 fix.

**Symptom.** A coordinator declared a partial image again with a new readout time, and its hosts uploaded the same files. The last one arrived after
the seal. It got no alerts, the image was never saved, and the summit had sealed about 175 manifests for it after 104 s.

**Cause.** The late manifest had the sealed image's provenance and the second declaration's exposure. It thus counted as a retake, so the file stayed
unsealed.

**Fix.** A late manifest takes both from the sealed image. The tester's case now gives two manifests, and each alert once.

**What stays open.** The second declaration then gets a conflict, although its files are the image. It has no fingerprints, and the manifest keeps one
readout time, so its request equals that of a real retake, which must not be told saved (K2). Release 0.5.0 reported both as saved. Not attempted:
recording in the manifest every declaration whose uploads matched, which changes the stored format.

**Test.** In `tests/simulation/test_contention.py`: `test_late_file_of_a_declaration_with_a_new_readout_time_is_sealed_once`, and
`test_declaration_with_a_new_readout_time_gets_the_plan_of_its_own_files`, which is expected to fail.
