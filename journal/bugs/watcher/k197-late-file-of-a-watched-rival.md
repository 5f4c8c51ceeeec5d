# K197: A watched late file of a rival image became a partial image

**Found by.** An independent tester, as a lead.

**Symptom.** The late file's image named the rival's other files as missing, so it was never saved and got no notice.

**Cause.** The journal hid a rival image so that no late file joined the winner. The file then counted as a new exposure.

**Fix.** The journal marks the image as closed. A file that would have joined it gets an ID of its own, and expects no other detector.
Joining the rival was rejected: the summit gives a declaration with `adds_files` to the winner.

**Cost.** None.

**Test.** `tests/client/test_watch_camera_habits.py::test_late_file_of_a_rival_image_declares_no_other_file_as_missing`.
