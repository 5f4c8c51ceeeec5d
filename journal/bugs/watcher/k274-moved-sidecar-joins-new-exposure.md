# K274: The sidecar of a renamed directory joined a new exposure

**Found by.** A review.

**Symptom.** A directory with a saved exposure was renamed, and the next exposure arrived there. Its image got the earlier `meta.json`.

**Cause.** A sidecar with saved bytes counted as moved only while its source had no new FITS file, because a camera may link one sidecar to each exposure.

**Fix.** It also counts as moved if its source has a moved FITS file of the same image. It then gets its notice with that file.

**Cost.** None.

**Test.** `tests/client/test_watch_layouts.py::test_saved_sidecar_of_a_renamed_directory_does_not_join_a_new_exposure`.
