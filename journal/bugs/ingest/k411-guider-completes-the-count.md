# K411: A guider file was counted for a dead detector (fixed)

**Found by.** An independent tester. Two of the reference's three detectors arrived, with a guider file of the same `OBSID`. The image was sealed
as complete, and no batch named the third detector.

**Cause.** The default count came from the reference, but every file with image data counted toward it.

**Fix.** If the camera states no count, each detector that pairs with no reference file raises the count by one. The placeholder's number records
the raised count in the manifest, so a site that merges manifests needs neither the reference nor a new field. The rule also holds for a guider file
that arrives after the image was sealed, or closed.

**Rejected.** Counting only paired files wherever manifests are merged: a withheld file has no `reference` in its entry, and a camera that states
`--file-count` with a smaller reference would never be complete.

**Second fix.** A stated `--file-count` counted guiders too. A count of 4 with a reference of 4 can mean "the four detectors" or "three and the guider". The first reading
costs the second camera a wait and a named missing detector, and the second hides a dead detector. So only a count above the reference's includes unpaired files.
An unpaired file still fills an abandoned placeholder, which the batch has already named.

**Test.** `tests/simulation/test_keyed_images.py::test_file_that_the_reference_lacks_does_not_replace_a_missing_detector`.
