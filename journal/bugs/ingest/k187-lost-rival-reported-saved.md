# K187: an HTTP camera whose sealed rival has lost files is told saved

Found by an independent tester.

## Symptom

An emptied, isolated summit seals an HTTP camera's exposure under a used ID. While the camera waits, a summit relay loses its
disk, and the link returns. The wait answers `saved`, although some of the camera's files are at no site.

## Cause

A wait names only the ID. `list_milestones` leaves out a lost rival, so that the winner's camera does not wait forever.

## Fix

While a sealed rival has a lost file, a wait without `compares_digests=1` gets 503. The camera then repeats its declaration, and
the plan asks for the lost files.

## Cost

The winner's camera gets the same 503 until the rival is repaired, unless it compares the digests. That includes the clients of
release 0.5.0.

## Rejected option

Counting a lost rival would keep the winner unsaved for good, for the Python clients too, which compare digests and are not
affected.

## Test

`tests/simulation/test_rival_images.py::test_id_of_a_rival_with_a_lost_file_is_not_reported_as_saved`.
