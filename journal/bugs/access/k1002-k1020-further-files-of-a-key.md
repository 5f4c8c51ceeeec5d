# K1002, K1020: Further files of a key got the terms of another exposure (fixed)

**K1002** was found by an independent tester. A reader without programs downloaded a private flat that reused the key of a public one under another file name. Release 0.7.0 has it too.
The fix of K772 relied on the mark `key_reused`. An undated frame without alerts never gets that mark, and under an ID that replaces a taken one, every file has it.

Now a further detector has its own terms if its header time contradicts the first file's. If either has no time of day and the file gets no alerts, it is treated like a sidecar:
it has its own terms if it follows a manifest or states another program. The cost is that a late detector of an undated calibration frame becomes public later than the others.

**K1020** was found by a review of that fix. If only a file with its own terms had arrived when an image was sealed, the first manifest had those terms, and every later file inherited them.
A private original thus got the public program of a version that overtook it. If the two programs differ, that manifest is now `unassigned`, so only the operator sees the image.

**Tests.** `test_further_detector_without_alerts_has_its_own_terms` and `test_version_that_is_sealed_first_does_not_make_a_private_image_public` in `tests/programs/test_file_terms.py`.
The tester's script for K1002 passes on real processes with its four variants. K1020 was shown only in the simulator.
