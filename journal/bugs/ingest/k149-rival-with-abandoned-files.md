# K149: a rival image neither named nor took its abandoned files

Found by an independent tester.

## Symptom

Its batch looked complete, and the late upload of an abandoned file got a final conflict.

## Cause

The manifest of a rival image had no list of absent files, and every declaration with an unsealed name was compared with the
winner.

## Fix

The manifest lists them. The summit opens such a declaration under the rival image's ID, and seals its files under the original
ID, where the image's other files are. They get a supplementary image like any late file.

## Test

`tests/simulation/test_rival_images.py::test_rival_image_names_its_abandoned_files_and_takes_them_later`

## Cost

Such a late file is refused with a retryable error until the rival image has its batch.
