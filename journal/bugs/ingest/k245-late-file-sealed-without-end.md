# K245: a late file made the summit seal manifests without end

Found by an independent tester. It is a regression of the K193 fix.

**Symptom.** A coordinator declared a partial image again with a new readout time, and its hosts uploaded the same files. The last one arrived after
the seal. It got no alerts, the image was never saved, and the summit had sealed about 175 manifests for it after 104 s.

**Cause.** The late manifest had the sealed image's provenance and the second declaration's exposure. It thus counted as a retake, so the file stayed
unsealed.

**Fix.** A late manifest takes both from the sealed image. The tester's case now gives two manifests, and each alert once.

The second declaration then still got a conflict, although its files were the image. Without fingerprints, its request equals that of a real retake,
which must not be told saved (K2). Only its uploads tell them apart. A manifest therefore records in `equal_readouts` the `camera_id` and readout time of each
declaration that has uploaded exactly the sealed files, including a science file. The summit treats such a declaration as the first one.

**Cost.** A node of release 0.5.0 drops the field, and the declaration then gets its conflict. So does one that has uploaded only some of the sealed files.

**Test.** In `tests/simulation/test_contention.py`: `test_late_file_of_a_declaration_with_a_new_readout_time_is_sealed_once`,
`test_declaration_with_a_new_readout_time_gets_the_plan_of_its_own_files` and `test_new_readout_time_completes_a_sealed_image_only_after_equal_uploads`.
