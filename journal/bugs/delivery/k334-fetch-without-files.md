# K334: `fetch` asked for a retry when every file was abandoned

**Found by** an independent tester as a lead, and reproduced in the simulator.

**Symptom.** Every file of an image was lost at every site, and abandoned by name. `fetch` then exited with 75 and "not sealed yet", for good.

**Cause.** It took an empty list of files for an unsealed image.

**Fix.** It succeeds with the usual warning, which names the abandoned files.

**By design.** Such an image is partial and "saved (0 files)", because that milestone covers the files that are not abandoned. A refusal of the last abandonment would leave a loss that no operator could clear from `status`.

**Test.** `tests/simulation/test_abandoned_losses.py::test_fetch_of_an_image_whose_files_are_all_abandoned_succeeds_with_a_warning`.

**Cost.** None.
