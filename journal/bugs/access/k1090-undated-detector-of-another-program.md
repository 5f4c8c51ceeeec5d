# K1090: An undated science detector of another program joined a public image (fixed)

An independent tester restarted a watcher with a private program and saved a science file under the key of a public image, within `deadline_s`.
Its detector was new to that image, and `DATE-OBS` had no time of day. A reader without programs downloaded it and got its transient.

Release 0.7.0 archived such a file under another ID, because the program differed. The fix of K873 dropped that comparison, so that a late detector still joins its image after a change of program.
The fixes of K1002 and K1020 covered only files without alerts. Both were too narrow.

Now, if the declared program differs from the image's, only a header time shows that a new detector is of the same exposure. An undated one is withheld as in K475, and gets its own terms.
The cost is that a true late detector without a time of day needs another image ID for its alerts, if the program changed during its exposure.

**Test.** `test_undated_detector_of_another_program_is_withheld_with_its_own_terms` in `tests/programs/test_file_terms.py`, which failed before the change.

**Not tried.** Two exposures whose header times are within the tolerance, and a first image whose embargo has ended.
