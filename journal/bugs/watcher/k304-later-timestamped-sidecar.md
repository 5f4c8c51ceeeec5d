# K304: A sidecar with a later timestamp joined the next exposure

**Found by.** An independent tester.

**Symptom.** `20260301_030005.json` followed its submitted files `20260301_030000_D00N.fits`, and was archived with the next exposure.

**Cause.** The fix of K198 took its timestamp for the next exposure's number, and let it wait.

**Fix.** Without `--file-count`, such a sidecar does not wait if the previous image has no sidecar. It is archived separately, like any late file.

**Cost.** After a camera that writes its sidecars early has dropped one, the following ones are archived separately too.

**Test.** `tests/client/test_watch_layouts.py::test_sidecar_whose_timestamp_follows_its_submitted_files_does_not_join_the_next_exposure`.
