# K241: A header edit repeated or split a spooled exposure

**Found by.** An independent tester.

**Symptom.** A camera corrected or added the time in all files after the last one. The spooled detectors were published with both
times. Several edits and a rename split an exposure into partial images.

**Cause.** The spool of K190 accepted a later version only with an equal time, and gave up on one that was still settling.

**Fix.** A file that repeats the noise of a spooled one is its version at any time and path, and a constant file is if it shares that
new time. The timeout restarts while a file with the stem of a vanished one is incomplete, until the exposure's wait ends.

**Cost.** A stuck detector's frame looked like an edit, which caused K271.

**Tests.** In `tests/client/test_watch_reused_paths.py`, `test_spooled_exposure_with_an_edited_time_is_submitted_once` and
`test_repeated_edits_and_a_rename_do_not_split_a_spooled_exposure`.
