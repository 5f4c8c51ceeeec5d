# K353: `reprocess` could not pair an image from before `keywords.detector` was set

**Found by.** An independent tester, at e4ab00d.

**Symptom.** Files without a conventional detector card got an empty batch. After the keyword was set and a reference added, each `reprocess` still ended with "no file of reference ref-2 pairs with E1_0.fits.fz".

**Cause.** The ledger paired by the manifest's detector names, which were the file names.

**Fix.** If the keyword is set, the client reads it from each unpaired file that is named by its file name, as it does for late files of release 0.3.0. The ledger pairs by those names. A file that has a name from a header keeps it (K351).

**Test.** `tests/references/test_cluster_supplements.py`, `test_reprocessing_names_unpaired_files_by_a_detector_keyword_that_was_set_later`.

**Cost.** Each `reprocess` of such an image downloads those files to a temporary directory, within its `--timeout`.

**Open.** An independent tester found that one `reprocess` with a wrong keyword stores that keyword's names. The files are then no longer named by their file names, so a corrected keyword is not read,
and each later `reprocess` exits with status 1. No fix was attempted: renaming files that have a header's name risks K351. The expected failure is
`test_reprocessing_names_unpaired_files_again_after_a_wrong_detector_keyword`.

**Closed.** An entry now records the keyword of each name (K351). `reprocess` reads the configured card from each unpaired file that was stored
without it, and replaces an earlier configured card. That cannot pair another detector, because files pair by equal keywords. The expected failure passes.
