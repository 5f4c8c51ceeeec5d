# K349: A disk read error was committed as a defect of the FITS file

**Found by.** An independent tester, at e4ab00d.

**Symptom.** A relay's file system returned EIO during a job. The batch was committed with `cannot decode HDU 2: [Errno 5]` and 1 of 24 alerts, although the other site had all of them.

**Cause.** astropy read the file's descriptor, and each of its exceptions counted as invalid content. The digest check on exit read the populated mapping, and passed.

**Fix.** astropy and the decompressors read the verified mapping, so no I/O error can look like a defect of the pixels or the WCS.
A plug-in may open `Image.path` itself, so the job also reads one byte from each descriptor on exit, and has no result if that fails.
Classifying exceptions by `errno` was rejected: a short read has none, and invalid content can cause EINVAL.

**Test.** `tests/pipeline/test_bit_rot.py`, `test_read_error_during_a_job_is_not_a_defect_of_the_file`. With a shut-down ext4 file system, the other site published all 24 alerts in 3 of 3 runs.

**Cost.** One more temporary copy of each HDU that astropy decodes. Rice-coded integers are not affected.
