# K227: a copy of a rival image had too few or too many alerts

Found by an independent tester.

## Symptom

A rival image had lost a file. Its exposure, ingested under another ID, was only archived, so that detector never got alerts. If the rival
had abandoned a file instead, the copy repeated the alerts of all the others.

## Cause

The fix of K145 decided for the whole submission, and by the rival's manifest alone.

## Fix

The summit decides for each file, and processes one that the rival has lost. If the rival gets that file later, its supplementary image only
archives it.

## Test

The two tests `test_copy_of_a_rival_...` in `tests/simulation/test_rival_images.py`.

## Cost

Such a supplementary image has an empty batch.
