# K1042: a withdrawn image kept its health problem

**Found by** an independent tester. `status` named a withdrawn image as lacking alerts if another exposure of its key was released, and `reprocess` refused it.

**Cause.** `repairs.is_retracted` took any later image with detectors for a replacement.

**Fix.** Only an image that supersedes the withdrawn one, or one of its replacements, counts.

**Test.** `tests/model/test_repairs.py::test_only_a_superseding_image_replaces_a_withdrawn_one`.
