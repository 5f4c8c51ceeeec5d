# K202: a refused reference replaced the confirmed one with its ID

**Found by** an independent tester.

**Symptom.** An isolated summit with empty disks took other files under the ID of a distributed reference. When the link returned, `reference add` failed with a conflict,
but every later image was subtracted from the refused files.

**Cause.** Ingest took an ID's oldest manifest for the object, and the selection took its newest. With a slow clock at the summit, or with other file names, ingest did not refuse the files either.

**Fix.** One function decides for ingest, selection and distribution: an ID has the files of its first distributed manifest, or until then those of its first manifest. Any other manifest never
counts as distributed. A ledger marks no reference as distributed while it is fetching manifests that may be references.

**Test.** `tests/references/test_simulated_order.py::test_other_files_under_a_distributed_reference_id_are_refused_and_never_used`.

**Cost.** The refused files stay in the archive.
