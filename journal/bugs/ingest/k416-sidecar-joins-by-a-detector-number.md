# K416: A sidecar joined an exposure by its detector number (fixed)

**Found by.** An independent tester. With `--exposure-card SEQNUM`, `exp_2_ccd_1.json` arrived before exposure 2, and joined exposure 1.

**Cause.** Any word of the path could be the key, and the ambiguity showed only once both exposures were recorded.

**Fix.** A key that is a number must be the largest number in the path. Counters grow, so a larger number may be the key of an exposure to come,
and a smaller one is already recorded and makes the match ambiguous. Such a sidecar is an attachment.

**Rejected.** Waiting 15 s before any match only moves the limit. Requiring the path's only number would detach `123456_ccd_1.json`.

**Cost.** A sidecar below a directory such as `20270108/` joins no image whose key is a smaller number. `--exposure-card DAYOBS,SEQNUM` is not affected.

**Test.** `tests/watcher/test_watcher.py::test_sidecar_joins_no_image_by_a_number_if_its_path_has_a_larger_one`.
