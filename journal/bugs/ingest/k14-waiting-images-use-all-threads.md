# K14: waiting images used up the client's threads

Found by an independent tester.

## Symptom

With 1,000 images waiting to be saved, a fresh ingest took 19 to 82 s.

## Cause

Each long poll holds one of 512 threads for up to 20 s, and uploads queued behind them.

## Fix

At most 128 long polls run at once. Further callers sleep in the event loop, and then ask without waiting.

## Test

`tests/client/test_running_camera.py::test_waiting_images_leave_request_threads_for_a_fresh_one`

## Cost

Beyond 128 waiting images, a milestone is noticed after 1 s for a new image, and after up to 20 s for an old one.
