# K15: an image with half of its files or fewer waited ten minutes

Found by a review.

## Symptom

The detectors that had arrived missed their deadline.

## Cause

Sealing before the deadline required a majority of the files, to keep more alerts in one batch.

## Fix

Any stalled image with a file is sealed at five sixths of the deadline. Later files get a supplementary image.

## Failed attempt

Dropping the majority rule alone sealed an old open image 2 s after a restart of the summit, before its camera could return. Once the
deadline has passed, an image with at most half of its files therefore waits for 50 s without a file.

## Test

`tests/simulation/test_own_files.py::test_single_file_of_a_partial_image_is_published_in_time`

## Cost

A camera that stalls early gets two batches instead of one late one.
