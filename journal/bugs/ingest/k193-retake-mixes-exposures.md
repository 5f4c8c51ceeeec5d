# K193: a retaken exposure was mixed with the first one's files

Found by an independent tester.

## Symptom

A coordinator reused a partial image's ID within 10 s. One of its hosts supplied the missing file, and the coordinator was told saved for
the mixture. A review found two more triggers, at any interval. The files of an aborted exposure filled the gaps of its partial retake,
and two partial manifests joined after the summit's loss.

## Cause

The summit allows 10 s between the clocks of one camera's hosts. Only declarations were checked against that limit: open submissions and
manifests joined by `camera_id` alone.

## Fix

`is_retake` in `ledger/ingest/contents.py` now applies to all three. A coordinator has one clock, so `declare_object` appends the readout time
to its `camera_id` if it has declared the image with another one.

## What stays open

An HTTP coordinator, or a restarted one with an explicit `camera_id`, can still mix a retake within 10 s if it declares no fingerprints. Its
requests equal those of a second readout host with a skewed clock, which the manual lets join the image, so no rule can refuse only one.
The same holds at any interval for a retake that declares only some of the files (K246).

## Failed attempt

With a tolerance of 0 s, the test of a retake within 10 s passes. It does so because a second declaration with the same `camera_id`, half a second
later, no longer completes the image. That is also the request of a camera whose hosts each read their own clock, which release 0.5.0 documents,
and none of whose images would then be whole. The token does not tell the two apart either, because a retake repeats that of its ID.

## Test

- `tests/node/test_own_files.py::test_coordinator_that_reuses_a_partial_images_id_at_once_mixes_no_files`
- `tests/simulation/test_own_files.py::test_aborted_exposure_does_not_fill_the_partial_image_of_its_retake`
- The tests of a retake in `tests/simulation/test_contention.py`, of which two are expected to fail

## Cost

Without fingerprints, a coordinator that repeats `declare_object` with a new readout time starts another exposure, even within 10 s.

## Later fix

Another readout time is another submission, and hosts with their own clocks state one submission ID. See [the decision](../../decisions/named-submissions.md).
