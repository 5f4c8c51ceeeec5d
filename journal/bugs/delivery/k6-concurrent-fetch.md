# K6: concurrent fetches left another image's bytes

Found by an independent tester.

## Symptom

Two fetches of different images into one directory both exited with 0.

## Cause

A file that appeared during a download was assumed to be the same file. Without `O_TMPFILE`, the download replaced it.

## Fix

A download never replaces a name, and compares the digest of a file that has appeared.

## Test

`tests/client/test_download.py::test_file_that_appears_during_the_download_is_compared_and_kept`

## Cost

On a file system without hard links, an empty file holds the name between two system calls.
