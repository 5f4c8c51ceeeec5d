# K8: the batch of a resubmitted subset named no absent detector

Found by a review.

## Symptom

After the summit's loss, some files that another host sent with `--resubmit` were saved as the whole image, with a batch that
looked complete.

## Cause

Every copy of the declaration but the camera's was gone, and a batch named only declared files as missing.

## Fix

The proposer of a resubmitted image names each detector of its reference that it has no file for as `missing`. Late files repair
that loss like any other.

## Rejected options

Withholding `saved` was rejected. Two sites do hold every file of the caller, and no node can tell a subset from the whole readout
of a camera with a dead detector, whose `--wait saved` would never return.

## What stays open

A host of the first declaration that waits without declaring again is told saved, although the summit has lost its file. The same holds
if another exposure has taken the ID. No fix exists: if the links were down until the loss, every node is in the state of a history
without the first declaration, in which the same request must succeed. A client that repeats its declaration is not affected, and the
Python clients do so.

## Failed attempt

Refusing every wait without `compares_digests=1` for a resubmitted image makes the test of the subset pass. The test of another exposure still
fails. The refused request is also that of `--resubmit` in release 0.5.0, which would never succeed, so the change was dropped.

## Test

`test_wait_for_an_exposure_that_an_emptied_summit_has_forgotten_is_refused` in `tests/simulation/test_contention.py` is expected to fail.
The fixed part has this test:

`tests/simulation/test_own_files.py::test_batch_of_a_resubmitted_subset_names_the_other_detectors_of_its_reference`

## Cost

The committed manifest of such an image has a further field, which release 0.5.0 ignores.

## Later fix

A wait now names its submission, and an unknown one gets "declare again". See [the decision](../../decisions/named-submissions.md).
