# K437 (open): An `ImportError` on one detector withholds the whole batch

**Found by.** An independent tester.

**Symptom.** A plug-in imports an absent module in a branch that one detector takes. Both sites retry without limit, and the image gets no batch
until the module is installed.

**Cause.** Since K50, every `ImportError` is a fault of the relay, so that a broken installation commits no failed detectors.

**Why it is open.** An attempt limit would bring K50 back for a plug-in that imports inside its function on every detector. A fix must
distinguish the two, for example by whether other detectors of the image succeed.

**Test.** `tests/pipeline/test_pool.py::test_import_error_on_one_detector_ends_in_a_named_failure` is a strict xfail.
