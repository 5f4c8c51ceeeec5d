# K205: a rival's late file joined the winner

Found by an independent tester.

## Symptom

One coordinator reused an ID at an emptied, isolated summit, and a file arrived after the seal. That file was published as a part of the
earlier exposure. The rest then counted as never complete and got no rival image, although it had been reported as saved.

## Cause

A late manifest joined the first exposure with an equal provenance, which without fingerprints is only the `camera_id`.

## Fix

A late manifest that has exactly the exposure and provenance of a rival's manifest, and not the winner's, stays with that rival. The fix of
K193 also keeps it from joining an exposure that is over 10 s away.

## Test

`tests/simulation/test_rival_images.py::test_late_file_of_a_rival_from_the_same_camera_stays_with_the_rival`

## Cost

None.
