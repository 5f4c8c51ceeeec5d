# K13: uploads stayed fresh after their deadline

Found by an independent tester.

## Symptom

After a summit outage, a fresh image was uploaded behind the client's whole backlog.

## Cause

The client chose an image's queue once, at its submission.

## Fix

The class is evaluated whenever a batch of files gets a slot. A batch whose image has become late moves to the other queue.

## Test

`tests/client/test_running_camera.py::test_fresh_image_overtakes_one_that_has_become_late`

## Cost

None.
