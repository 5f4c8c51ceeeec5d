# K475: Two exposures with one key mix if the first lacks a detector (outside the fault model)

**Found by.** The generated camera, with a stopped clock.

**Argument.** Detector `b` of an undated exposure arrives late, or it is dropped and `b` of the next exposure arrives first with the same key. The files, their order and
their times can be equal, and no earlier `b` exists to compare with. The first history must get alerts, and the second must not.

**Rejected.** Withholding each detector that arrives after the seal, unless its header time agrees: an undated camera with sound keys would need a release for every late file,
and two exposures within one deadline would still mix. Withholding late detectors once another detector shows a reused key: that evidence may come later, or never.

**What users see.** The second exposure's other detectors are withheld as `key_reused`, so health names the image. A differing header time, field or band withholds all of them.

**Test.** `tests/watcher/test_changed_identity.py::test_detector_that_arrives_later_with_an_equal_key_and_no_time`, with an expected failure.
