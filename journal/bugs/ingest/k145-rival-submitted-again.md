# K145: a rival image's alerts came again under the next ID

Found by an independent tester.

## Symptom

A watcher of release 0.5.0 answered its conflict with `ID+2`, and both that image and `ID+rival1` had the alerts. The fix of K4
introduced this.

## Cause

The sealer of a rival image looked for an earlier copy, but nothing handled a later one.

## Fix

The summit only archives a submission whose science files all belong to complete rivals. It knows the rival by then, because it
gives the conflict only once the rival image exists.

## Rejected options

Withholding the conflict from older clients would stop such a watcher's later notices for good.

## Test

`tests/simulation/test_rival_images.py::test_rival_that_its_camera_submits_again_under_another_id_gets_no_second_alerts`

## Cost

A summit ledger keeps the digests of all rival images in memory.
