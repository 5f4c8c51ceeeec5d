# K246: a readout host's journal added a retake's file to the first exposure

Found by an independent tester.

**Symptom.** A host uploaded parts of an exposure and of its retake. `polaris ingest` of the retake's last file on that host completed the first
exposure, and reported the mixture as saved.

**Cause.** Only `declare_object` recorded a retake in the journal (K221), so the host's journal kept the first exposure's `camera_id`.

**Fix.** The journal itself takes a declaration with another `camera_id` and readout time for a retake, unless it has a science file's fingerprint,
adds files or is a resubmission.

**What stays open.** A restarted coordinator with an explicit `camera_id` that retakes only some files still joins the first exposure. Its requests
equal those of a late readout host, so this is a further trigger of K193.

**Test.** `tests/node/test_own_files.py::test_journal_of_a_readout_host_does_not_mix_a_retake`. Expected to fail:
`tests/simulation/test_contention.py::test_retake_of_some_files_with_an_equal_camera_id_gets_a_conflict`.

**Cost.** After a retake, a late file needs the declaration or `--resubmit` at a readout host too.
