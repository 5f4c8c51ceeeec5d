# K12: `fetch` wrote nothing of an unsealed partial image

Found by an independent tester.

## Symptom

The command exited with 75, although `status` showed the image as partial.

## Cause

It took its file list from the manifests alone.

## Fix

The summit's `ObjectStatus` lists `unsealed_files`, which `fetch` downloads too.

## Test

`tests/node/test_own_files.py::test_fetch_writes_the_files_of_an_unsealed_partial_image`

## Cost

None.
