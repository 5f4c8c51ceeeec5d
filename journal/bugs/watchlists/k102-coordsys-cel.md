# K102: A sky map with `COORDSYS='CEL'` was refused

**Found by.** An independent tester.

**Symptom.** The client said that the map was not equatorial.

**Cause.** The list of spellings was incomplete.

**Fix.** It also has `CEL`, `EQU` and `FK5`.

**Test.** `tests/sky_selections/test_selection_files.py::test_other_spellings_of_equatorial_coordinates`.
