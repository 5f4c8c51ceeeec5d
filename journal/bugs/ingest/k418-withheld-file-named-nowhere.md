# K418: A withheld detector was named nowhere after a loss of the summit (fixed)

**Found by.** A review, with the generated camera: a constant `OBSID`, a preview with the bytes of the full file, and an emptied summit.

**Cause.** The emptied summit sealed the file without a reason, because it had lost the image's first file. A processing site corrects that with
a ruling, but skipped each digest that any sealed entry had a reason for, and the preview had one. Without the ruling the entry looked
processed, which also hid the preview from the list of withheld files.

**Fix.** A ruling is sealed for each withheld file that has a sealed entry without a reason. The first guess was the filter of equal pixels in
`list_withheld_files`, which is right once the ruling exists.

**On the way.** The test's simulated relay wrote a stored file again while the watcher's thread was reading it, which failed the oracle in one run of three.

**Test.** `tests/simulation/test_keyed_images.py::test_file_that_an_emptied_summit_did_not_withhold_is_named_despite_a_withheld_copy`.
