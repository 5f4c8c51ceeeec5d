# K415: After a reuse of the key, a late detector was named by its file (fixed)

**Found by.** An independent tester. `D002` arrived after a withheld `D002` of another exposure, and its alerts had the detector `late2.fits`.

**Cause.** A withheld entry has no reference file. The summit took it for an unpaired detector that shares the card's value, and gave the new file
another name to keep the two apart.

**Fix.** A file that pairs is the detector of any earlier file with equal cards and an equal detector name.

**Test.** `tests/ledger/test_keyed_pairing.py::test_paired_file_keeps_its_detector_name_after_a_withheld_file_with_its_cards`.
