# K146: a rival with compressed files got no alerts

Found by an independent tester.

## Symptom

Another exposure whose names differed from the winner's only by `.fz` was archived as a copy.

## Cause

The fix of K4 recognized compressed copies by their names alone.

## Fix

The names count only if the client has stated that the image is the same, or has the winner's camera ID or readout time.

## Test

`tests/simulation/test_rival_images.py::test_rival_whose_camera_compresses_its_files_gets_alerts`

## Cost

A compressed copy that reaches an emptied, isolated summit with none of these is published like any other bytes.
